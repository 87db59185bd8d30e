//! Small products, run at start-up to decide whether `vdpbf16ps` may be used, and whether its path pays.

use std::time::Instant;

use super::{Left, Products, Right, Rounding};
use crate::{Path, Random, View, ViewMut};

const SIZE: usize = 64;

struct Trial {
    products: Products,
    left: Left,
    right: Right,
    out: Vec<f32>,
}

impl Trial {
    /// Sizes spread over sixteen powers of two make nearly every sum depend on the order and rounding of its terms.
    fn on(path: Path, rounding: Rounding) -> Self {
        let random = Random::new(0, "trial");
        let value = |index| f32::from_bits(random.bits(index) as u32 & 0x87ff_ffff | 0x3800_0000);
        let values: Vec<f32> = (0..(SIZE * SIZE) as u64).map(value).collect();
        let products = Products { path, rounding };
        let (mut left, mut right) = <(Left, Right)>::default();
        left.pack(products, View::new(&values, SIZE));
        right.pack(products, View::new(&values, SIZE));
        Self { products, left, right, out: values }
    }

    fn run(&mut self) -> &[u32] {
        self.products.multiply(self.left.all(), self.right.all(), ViewMut::new(&mut self.out, SIZE));
        bytemuck::cast_slice(&self.out)
    }
}

#[cfg(target_arch = "x86_64")]
pub(crate) fn same_bits(path: Path, reference: Path) -> bool {
    Trial::on(path, Rounding::Bf16).run() == Trial::on(reference, Rounding::Bf16).run()
}

/// By the best of many short runs, which a busy machine hardly disturbs. It takes under a millisecond.
pub(crate) fn faster(paths: [Path; 2]) -> Path {
    let mut trials =
        paths.map(|path| [Rounding::Bf16, Rounding::Int16].map(|rounding| Trial::on(path, rounding)));
    let timed = (0..128).map(|turn| {
        let start = Instant::now();
        for trial in &mut trials[turn % 2] {
            trial.run();
        }
        (start.elapsed(), turn % 2)
    });
    paths[timed.min().map_or(0, |(_, index)| index)]
}
