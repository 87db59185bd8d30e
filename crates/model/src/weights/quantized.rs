//! Weights that were published in fp8 with a scale for each block, or in MXFP4.
//!
//! Invariants:
//! - A value is the nearest bfloat16 to its code times its scale, as transformers dequantizes it for a model in bfloat16. So a
//!   frozen weight takes two bytes, and the folder has the digest of its dequantized copy.
//! - Any run of values is read by itself, with memory in proportion to that run.

use std::collections::BTreeMap;
use std::ops::Range;

use safetensors::Dtype;
use safetensors::tensor::TensorInfo;
use trimtab_numerics::tiles;

use super::FolderError;
use super::import::{Place, READ_VALUES, Tensors, decoder_of};

/// The values that share a scale in MXFP4.
const MX_BLOCK: usize = 32;
const E2M1: [f32; 16] =
    [0.0, 0.5, 1.0, 1.5, 2.0, 3.0, 4.0, 6.0, -0.0, -0.5, -1.0, -1.5, -2.0, -3.0, -4.0, -6.0];
/// The stored rows of an MXFP4 matrix that are transposed together.
const BAND_ROWS: usize = 256;
/// Of the runs in which a whole MXFP4 tensor is read.
const MX_READ_VALUES_MAX: usize = 1 << 25;

/// Reads some of the bytes of a shard's data.
pub(super) type ReadBytes<'a> = &'a dyn Fn(usize, Range<usize>) -> Result<Vec<u8>, FolderError>;

/// A folder's quantized tensors, by their shard and their first byte. A part of one finds it under any name.
#[derive(Default)]
pub(super) struct QuantizedTensors(BTreeMap<(usize, usize), Quantized>);

/// A stack of matrices, with their scales.
pub(super) struct Quantized {
    shard: usize,
    codes: Range<usize>,
    pub scales: Place,
    /// Of one dequantized matrix.
    shape: [usize; 2],
    format: Format,
}

enum Format {
    /// The last blocks of a row or a column may be partial.
    Fp8 { block: [usize; 2] },
    /// gpt-oss stores each matrix transposed, with the earlier of two values in the low half of a byte.
    Mxfp4,
}

impl QuantizedTensors {
    /// Whether any of `tensors` needs the size of a block.
    pub fn has_fp8(tensors: &Tensors) -> bool {
        tensors.values().any(|(_, info)| info.dtype == Dtype::F8_E4M3)
    }

    /// Leaves one entry among `tensors` for each pair of codes and scales, with the name and the shape of their values.
    pub fn take_from(tensors: &mut Tensors, fp8_block: Option<[usize; 2]>) -> Result<Self, String> {
        let mut all = Self::default();
        let has_codes = |(_, (_, info)): &(&String, &Place)| {
            matches!(info.dtype, Dtype::F8_E4M3 | Dtype::U8) && !info.shape.contains(&0)
        };
        for name in Vec::from_iter(tensors.iter().filter(has_codes).map(|(name, _)| name.clone())) {
            // Scales may be bytes too, and are gone once their codes have come.
            let Some((shard, mut info)) = tensors.get(&name).cloned() else { continue };
            let (plain_name, scales_name) = match (info.dtype, name.strip_suffix("_blocks")) {
                (Dtype::F8_E4M3, _) => (&*name, format!("{name}_scale_inv")),
                (_, Some(plain)) if !tensors.contains_key(plain) => (plain, format!("{plain}_scales")),
                _ => continue,
            };
            let Some(scales) = tensors.remove(&scales_name) else { continue };
            let misfit =
                format!("has scales in {scales_name} that do not fit {name}; download the model again");
            let format = if info.dtype == Dtype::U8 {
                (info.shape, info.dtype) = (mx_shape(&info.shape, &scales.1).ok_or(misfit)?, Dtype::F4);
                Format::Mxfp4
            } else {
                Format::Fp8 { block: block_of(&info.shape, &scales.1, fp8_block).ok_or(misfit)? }
            };
            let shape = *info.shape.last_chunk().expect("both formats have matrices");
            let codes = info.data_offsets.0..info.data_offsets.1;
            all.0.insert((shard, codes.start), Quantized { shard, codes, scales, shape, format });
            tensors.remove(&name);
            tensors.insert(plain_name.to_owned(), (shard, info));
            // Only a model that also quantizes its activations needs these.
            for scale in ["activation_scale", "input_scale"] {
                name.strip_suffix("weight").and_then(|module| tensors.remove(&format!("{module}{scale}")));
            }
        }
        Ok(all)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The quantized tensor in which `place` lies, and the index of its first value there.
    pub fn around(&self, (shard, info): &Place) -> Option<(&Quantized, usize)> {
        let start = info.data_offsets.0;
        let (_, whole) = self.0.range((*shard, 0)..=(*shard, start)).next_back()?;
        (whole.codes.contains(&start) && matches!(info.dtype, Dtype::F8_E4M3 | Dtype::F4))
            .then(|| (whole, (start - whole.codes.start) * (8 / info.dtype.bitsize())))
    }
}

/// The shape of the values, given that of the codes: `[experts, outputs, blocks, 16]`.
fn mx_shape(codes: &[usize], scales: &TensorInfo) -> Option<Vec<usize>> {
    let &[experts, outputs, blocks, bytes] = codes else { return None };
    (2 * bytes == MX_BLOCK && scales.shape == codes[..3] && scales.dtype == Dtype::U8)
        .then(|| vec![experts, blocks * MX_BLOCK, outputs])
}

/// The `declared` block comes first, since the grid of the scales does not show partial blocks.
fn block_of(codes: &[usize], scales: &TensorInfo, declared: Option<[usize; 2]>) -> Option<[usize; 2]> {
    let (stack, shape) = codes.split_last_chunk::<2>()?;
    let grid = match scales.shape.split_last_chunk::<2>() {
        Some((of_scales, grid)) if of_scales == stack => *grid,
        None if stack.is_empty() && scales.shape.iter().all(|&size| size == 1) => [1, 1],
        _ => return None,
    };
    let fits = |block: &[usize; 2]| {
        (0..2).all(|axis| block[axis] > 0 && shape[axis].div_ceil(block[axis]) == grid[axis])
    };
    let even =
        [0, 1].map(|axis| if shape[axis].is_multiple_of(grid[axis]) { shape[axis] / grid[axis] } else { 0 });
    let is_readable =
        matches!(scales.dtype, Dtype::U8 | Dtype::F8_E8M0) || decoder_of(scales.dtype).is_some();
    declared.into_iter().chain([even]).find(fits).filter(|_| is_readable)
}

/// `float8_e4m3fn`, which has no infinities.
static E4M3: [f32; 256] = {
    let (mut values, mut code) = ([f32::NAN; 256], 0);
    while code < 127 {
        let (exponent, fraction) = (code / 8, code % 8);
        values[code] = if exponent == 0 { fraction } else { (8 + fraction) << (exponent - 1) } as f32 / 512.0;
        values[code + 128] = -values[code];
        code += 1;
    }
    values
};

/// Two to the power of `code - 127`. The last code gives infinity, so its values are refused.
fn e8m0(code: u8) -> f32 {
    if code == 0 { f32::MIN_POSITIVE / 2.0 } else { f32::from_bits(u32::from(code) << 23) }
}

/// The nearest bfloat16, with ties to even. Unlike the library's conversion it has no branch, so loops over it use vectors.
#[inline(always)]
fn scaled(code: f32, scale: f32) -> f32 {
    let (value, bits) = (code * scale, (code * scale).to_bits());
    let rounded = f32::from_bits(bits.wrapping_add(0x7fff + ((bits >> 16) & 1)) & !0xffff);
    if value.is_nan() { value } else { rounded }
}

impl Quantized {
    /// How many values to read at once, so that a pass over the tensor reads each byte about once.
    pub fn run_values(&self) -> usize {
        match self.format {
            Format::Fp8 { .. } => READ_VALUES,
            Format::Mxfp4 => (self.shape[0] * self.shape[1]).min(MX_READ_VALUES_MAX),
        }
    }

    /// Fills `values` with those from index `first` on.
    pub fn read(&self, read: ReadBytes, first: usize, values: &mut [f32]) -> Result<(), FolderError> {
        let (matrix_values, mut done) = (self.shape[0] * self.shape[1], 0);
        while done < values.len() {
            let (matrix, start) = ((first + done) / matrix_values, (first + done) % matrix_values);
            let count = (matrix_values - start).min(values.len() - done);
            let values = &mut values[done..][..count];
            match self.format {
                Format::Fp8 { block } => self.read_fp8(read, block, matrix, start, values)?,
                Format::Mxfp4 => self.read_mxfp4(read, matrix, start, values)?,
            }
            done += count;
        }
        Ok(())
    }

    fn read_fp8(
        &self,
        read: ReadBytes,
        [height, width]: [usize; 2],
        matrix: usize,
        start: usize,
        values: &mut [f32],
    ) -> Result<(), FolderError> {
        let [rows, columns] = self.shape;
        let (across, top) = (columns.div_ceil(width), start / columns / height);
        let (above, bottom) = (matrix * rows.div_ceil(height), (start + values.len() - 1) / columns / height);
        let scales = self.read_scales(read, (above + top) * across..(above + bottom + 1) * across)?;
        let offset = self.codes.start + matrix * rows * columns + start;
        let (codes, mut done) = (read(self.shard, offset..offset + values.len())?, 0);
        while done < codes.len() {
            let (row, column) = ((start + done) / columns, (start + done) % columns);
            let count = (width - column % width).min(columns - column).min(codes.len() - done);
            let scale = scales[(row / height - top) * across + column / width];
            for (value, &code) in values[done..][..count].iter_mut().zip(&codes[done..]) {
                *value = scaled(E4M3[usize::from(code)], scale);
            }
            done += count;
        }
        Ok(())
    }

    fn read_mxfp4(
        &self,
        read: ReadBytes,
        matrix: usize,
        start: usize,
        values: &mut [f32],
    ) -> Result<(), FolderError> {
        let ([inputs, outputs], end) = (self.shape, start + values.len());
        let (row_bytes, row_blocks) = (inputs / 2, inputs / MX_BLOCK);
        for band in tiles(outputs, (READ_VALUES / inputs).clamp(1, BAND_ROWS)) {
            let rows = matrix * outputs + band.start..matrix * outputs + band.end;
            let codes = self.codes.start + rows.start * row_bytes..self.codes.start + rows.end * row_bytes;
            let codes = read(self.shard, codes)?;
            let scales = self.read_scales(read, rows.start * row_blocks..rows.end * row_blocks)?;
            for input in start / outputs..end.div_ceil(outputs) {
                let corner = input * outputs + band.start;
                for index in corner.max(start)..(corner + band.len()).min(end) {
                    let row = index - corner;
                    let code = (codes[row * row_bytes + input / 2] >> (input % 2 * 4)) & 15;
                    values[index - start] =
                        scaled(E2M1[usize::from(code)], scales[row * row_blocks + input / MX_BLOCK]);
                }
            }
        }
        Ok(())
    }

    fn read_scales(&self, read: ReadBytes, indices: Range<usize>) -> Result<Vec<f32>, FolderError> {
        let (shard, TensorInfo { dtype, data_offsets: (offset, _), .. }) = self.scales;
        let width = dtype.bitsize() / 8;
        let bytes = read(shard, offset + indices.start * width..offset + indices.end * width)?;
        let Some(decode) = decoder_of(dtype) else { return Ok(bytes.into_iter().map(e8m0).collect()) };
        let mut scales = vec![0.0; indices.len()];
        decode(&bytes, &mut scales);
        Ok(scales)
    }
}
