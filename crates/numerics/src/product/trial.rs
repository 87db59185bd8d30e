//! A small product, run at start-up to check that this processor's `vdpbf16ps` adds in the order that we define.

use super::{Products, Right, Rounding};
use crate::{Path, Random, View, ViewMut};

const SIZE: usize = 64;

pub(crate) fn same_bits(path: Path, reference: Path) -> bool {
    product_on(path) == product_on(reference)
}

/// Nothing here may ask for [`Path::chosen`], which is waiting for it. Sizes spread over sixteen powers of two make nearly
/// every sum depend on the order and rounding of its terms.
fn product_on(path: Path) -> Vec<u32> {
    let random = Random::new(0, "trial");
    let value = |index| f32::from_bits(random.bits(index) as u32 & 0x87ff_ffff | 0x3800_0000);
    let mut values: Vec<f32> = (0..(SIZE * SIZE) as u64).map(value).collect();
    let (products, mut factor) = (Products { path, rounding: Rounding::Bf16 }, Right::default());
    factor.pack(products, View::new(&values, SIZE));
    products.multiply(factor.transposed(), factor.all(), ViewMut::new(&mut values, SIZE));
    values.into_iter().map(f32::to_bits).collect()
}
