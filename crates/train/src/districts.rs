//! Districts: parts of a job's hosts that keep the rows of their own zones among themselves.
//!
//! Rank `r` is in district `r % count`, at *place* `r / count`. So districts differ by one host at most, and
//! losing the last rank leaves every other host its district and its place. Each district holds an equal run of the
//! batch's zones. One of its hosts is the *steward* of each expert: the one at the same place as the expert's home.
//! With one district, places are ranks and stewards are homes.
//!
//! Blocks never span zones, so how the hosts are divided cannot change a bit.

use std::ops::Range;

use trimtab_job::JobSpec;

/// Smaller districts would each hold too many experts for the rows that they have.
const DISTRICT_HOSTS: usize = 24;

/// How far a job lets its hosts be divided.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Zoning {
    districts_max: usize,
    hosts_each_min: usize,
}

impl Zoning {
    pub fn of(spec: &JobSpec) -> Self {
        Self {
            // Without spill, all work stays at its expert's home.
            districts_max: if spec.balance.spill { spec.geometry().zones } else { 1 },
            hosts_each_min: spec.exchange.district_hosts.unwrap_or(DISTRICT_HOSTS),
        }
    }

    /// A power of two, which therefore divides the zones.
    pub fn districts(self, hosts: usize) -> Districts {
        Districts { count: 1 << (hosts / self.hosts_each_min).clamp(1, self.districts_max).ilog2(), hosts }
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct Districts {
    pub count: usize,
    hosts: usize,
}

impl Districts {
    /// All the hosts as one district.
    pub fn whole(hosts: usize) -> Self {
        Self { count: 1, hosts }
    }

    pub fn of(self, rank: usize) -> usize {
        rank % self.count
    }

    pub fn place(self, rank: usize) -> usize {
        rank / self.count
    }

    /// A district's ranks, by place.
    pub fn ranks(self, district: usize) -> impl ExactSizeIterator<Item = usize> + Clone {
        (district..self.hosts).step_by(self.count)
    }

    /// A district's run of the batch's `zones`.
    pub fn zones(self, district: usize, zones: usize) -> Range<usize> {
        district * zones / self.count..(district + 1) * zones / self.count
    }

    /// The rank in `district` that stands for `home`. A district that lacks the last place gives it to its first.
    pub fn steward(self, district: usize, home: usize) -> usize {
        self.place(home) % self.ranks(district).len() * self.count + district
    }

    /// Where a rank comes when all are listed district after district, which is the order of the batch.
    pub fn position(self, rank: usize) -> usize {
        let district = self.of(rank);
        district * (self.hosts / self.count) + district.min(self.hosts % self.count) + self.place(rank)
    }

    /// The inverse of [`Self::position`].
    pub fn rank_at(self, position: usize) -> usize {
        let (size, larger) = (self.hosts / self.count, self.hosts % self.count);
        match position.checked_sub(larger * (size + 1)) {
            None => position % (size + 1) * self.count + position / (size + 1),
            Some(rest) => rest % size * self.count + larger + rest / size,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn positions_list_the_districts_in_order_and_homes_steward_their_own_experts() {
        for (hosts, hosts_each_min) in (1..140).chain([1000]).flat_map(|hosts| [(hosts, 1), (hosts, 24)]) {
            let districts = Zoning { districts_max: 32, hosts_each_min }.districts(hosts);
            let listed = (0..districts.count).flat_map(|district| districts.ranks(district));
            for (position, rank) in listed.enumerate() {
                assert_eq!((districts.position(rank), districts.rank_at(position)), (position, rank));
                assert_eq!(districts.steward(districts.of(rank), rank), rank);
                let is_there =
                    |district| districts.ranks(district).any(|it| it == districts.steward(district, rank));
                assert!((0..districts.count).all(is_there));
            }
        }
    }
}
