//! The memory that a host shares with its workers.
//!
//! Invariants:
//! - No worker can resize it, so no access by the host can fault.
//! - No worker can write to the weights. A wrong checksum of them is therefore the hardware's fault, as it is with the
//!   native engine.
//! - A worker may write to its buffer at any moment. The host only copies from it, and checks the copy.

#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::io;
use std::os::fd::OwnedFd;
use std::sync::Arc;

use memmap2::MmapRaw;
use parking_lot::Mutex;
use rustix::fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create};
use trimtab_model::Weights;
use trimtab_numerics::Checksum;

use crate::kept::Kept;
use crate::protocol::{ALIGNMENT_VALUES, ExpertChunk};

/// Its pages take memory only once they are used.
struct Mapping {
    map: MmapRaw,
    values: usize,
}

impl Mapping {
    fn new(name: &str, values: usize, seals: SealFlags) -> io::Result<(Self, OwnedFd)> {
        let file = memfd_create(name, MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&file, (values * size_of::<f32>()) as u64)?;
        let map = MmapRaw::map_raw(&file)?;
        fcntl_add_seals(&file, seals | SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self { map, values }, file))
    }

    fn pointer(&self, offset: usize, len: usize) -> *mut f32 {
        assert!(offset <= self.values && len <= self.values - offset, "an array lies outside shared memory");
        self.map.as_mut_ptr().cast::<f32>().wrapping_add(offset)
    }
}

/// One worker's tensors.
pub struct Buffer(Mapping);

impl Buffer {
    pub fn new(values: usize) -> io::Result<(Self, OwnedFd)> {
        Mapping::new("trimtab-buffer", values, SealFlags::empty())
            .map(|(mapping, file)| (Self(mapping), file))
    }

    pub fn write(&mut self, offset: usize, values: &[f32]) {
        // SAFETY: `pointer` has checked the range, and no reference into this mapping is ever made.
        unsafe {
            self.0.pointer(offset, values.len()).copy_from_nonoverlapping(values.as_ptr(), values.len())
        }
    }

    pub fn read(&self, offset: usize, values: &mut [f32]) {
        // SAFETY: as above. If the worker writes meanwhile, the copy holds some mix of bits, and all are valid `f32`s.
        unsafe {
            self.0.pointer(offset, values.len()).copy_to_nonoverlapping(values.as_mut_ptr(), values.len())
        }
    }
}

/// The weights that a host has loaded, which all its workers read in place.
pub struct WeightsMemory {
    mapping: Mapping,
    pub file: OwnedFd,
    free: Mutex<FreeList>,
}

/// A model has only a few sizes of vectors, so a place is reused for its own size alone.
#[derive(Default)]
struct FreeList {
    offsets_by_len: BTreeMap<usize, Vec<usize>>,
    end: usize,
}

impl WeightsMemory {
    pub fn new(values: usize) -> io::Result<Arc<Self>> {
        // This seal spares the mapping that exists already.
        let (mapping, file) = Mapping::new("trimtab-weights", values, SealFlags::FUTURE_WRITE)?;
        Ok(Arc::new(Self { mapping, file, free: Mutex::default() }))
    }

    /// Puts `runs` end to end. It is `None` if there is no room.
    pub fn load(self: &Arc<Self>, layer: usize, expert: usize, runs: &[&[f32]]) -> Option<SharedWeights> {
        let (len, mut free) = (runs.iter().map(|run| run.len()).sum::<usize>(), self.free.lock());
        let offset = free.offsets_by_len.get_mut(&len).and_then(Vec::pop).or_else(|| {
            let end = Some(free.end + len.next_multiple_of(ALIGNMENT_VALUES));
            Some(std::mem::replace(&mut free.end, end.filter(|&end| end <= self.mapping.values)?))
        })?;
        drop(free);
        runs.iter().fold(offset, |at, run| {
            // SAFETY: `pointer` has checked the range, and the free list has given it to this call alone.
            unsafe { self.mapping.pointer(at, run.len()).copy_from_nonoverlapping(run.as_ptr(), run.len()) };
            at + run.len()
        });
        Some(SharedWeights { memory: self.clone(), offset, len, layer, expert, kept: Kept::default() })
    }
}

/// The flat vector of a stage or an expert.
pub struct SharedWeights {
    memory: Arc<WeightsMemory>,
    pub offset: usize,
    pub len: usize,
    pub layer: usize,
    pub expert: usize,
    pub kept: Kept,
}

impl SharedWeights {
    pub fn of(weights: &dyn Weights) -> &Self {
        (weights as &dyn std::any::Any).downcast_ref().expect("this engine has loaded them")
    }

    pub fn chunk(&self, step: u64, unit: u64, rows: usize, kept: usize) -> ExpertChunk {
        ExpertChunk { layer: self.layer, expert: self.expert, weights: self.offset, step, unit, rows, kept }
    }
}

impl Weights for SharedWeights {
    fn checksum(&self) -> u64 {
        let start = self.memory.mapping.pointer(self.offset, self.len);
        let mut checksum = Checksum::default();
        // SAFETY: the range is checked, workers cannot write to it, and the host does not until `self` is dropped.
        checksum.add(unsafe { std::slice::from_raw_parts(start, self.len) });
        checksum.finish()
    }
}

impl Drop for SharedWeights {
    fn drop(&mut self) {
        self.memory.free.lock().offsets_by_len.entry(self.len).or_default().push(self.offset);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_holder_of_the_descriptor_can_neither_change_nor_shrink_the_weights() {
        let memory = WeightsMemory::new(2 * ALIGNMENT_VALUES).unwrap();
        let [first, second] = [1.0, 2.0].map(|value| memory.load(0, 0, &[&[value; 3]]).unwrap());
        assert!(MmapRaw::map_raw(&memory.file).is_err());
        assert!(rustix::io::pwrite(&memory.file, &[9], 0).is_err());
        assert!(ftruncate(&memory.file, 0).is_err());

        assert!(memory.load(0, 0, &[&[1.0; 3]]).is_none());
        drop(second);
        assert_eq!(memory.load(0, 0, &[&[1.0; 2], &[1.0]]).unwrap().checksum(), first.checksum());
    }
}
