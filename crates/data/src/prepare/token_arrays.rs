//! Text that is tokenized already: NumPy's `.npy`, and the `.bin` and `.idx` pairs of Megatron-LM.
//!
//! Tokens are taken as they are, with nothing added between documents. Headers and indices are checked against the
//! sizes of the files before any token is read, and every token against the vocabulary.

use std::io::{self, BufReader, Read};
use std::iter;
use std::path::Path;

use npyz::{DType, Endianness, NpyHeader, Order, TypeChar, TypeStr};

use super::files::{InputFile, OnRead};
use super::source::is_among;
use super::token_rows::IGNORED;
use crate::DataError;

const RUN_TOKENS: u64 = 1 << 20;
const MEGATRON_MAGIC: &[u8] = b"MMIDIDX\0\0";
/// The magic, a version, a type code, and the counts of sequences and documents.
const MEGATRON_HEADER_BYTES: u64 = 9 + 8 + 1 + 8 + 8;

/// Integers from some byte of a file to its end.
pub(super) struct TokenArray {
    pub file: InputFile,
    start_bytes: u64,
    integer: Integer,
}

#[derive(Clone, Copy)]
struct Integer {
    bytes: u64,
    is_signed: bool,
    is_big_endian: bool,
}

impl Integer {
    fn of(kind: &TypeStr) -> Self {
        Self {
            bytes: kind.size_field(),
            is_signed: kind.type_char() == TypeChar::Int,
            is_big_endian: kind.endianness() == Endianness::Big,
        }
    }

    fn decode(self, bytes: &[u8]) -> i128 {
        let shift_in = |value: i128, byte: &u8| value << 8 | i128::from(*byte);
        let value =
            if self.is_big_endian { bytes.iter().fold(0, shift_in) } else { bytes.iter().rfold(0, shift_in) };
        let spare_bits = 128 - 8 * self.bytes;
        if self.is_signed { value << spare_bits >> spare_bits } else { value }
    }
}

impl TokenArray {
    /// Takes the token files out of `files`, which are sorted by path.
    pub fn take_from(place: &Path, files: &mut Vec<InputFile>) -> Result<Vec<Self>, DataError> {
        let (mut arrays, mut is_taken) = (Vec::new(), vec![false; files.len()]);
        let has_input_ids = files.iter().any(|file| {
            file.extension() == "npy"
                && name_within(place, file).contains("input_ids")
                && holds_tokens(place, file) == Some(true)
        });
        // Beside `input_ids`, an array of any other name is another column.
        let is_side_array = |file: &InputFile| !holds_tokens(place, file).unwrap_or(!has_input_ids);
        let is_of_tokens = |file: &InputFile| {
            file.extension() == "idx" || (file.extension() == "npy" && !is_side_array(file))
        };
        let has_tokens = files.iter().any(is_of_tokens);
        for (number, file) in files.iter().enumerate() {
            match file.extension().as_str() {
                "npy" if has_tokens && is_side_array(file) => {
                    check_excludes_nothing(place, file)?;
                    continue;
                }
                "npy" => arrays.push(Self::npy(file)?),
                "idx" => {
                    let is_upper_case = file.path.extension().is_some_and(|it| it == "IDX");
                    let bin = file.path.with_extension(if is_upper_case { "BIN" } else { "bin" });
                    match files.binary_search_by(|other| other.path.cmp(&bin)) {
                        Ok(found) => {
                            arrays.push(Self::megatron(file, &files[found])?);
                            is_taken[found] = true;
                        }
                        Err(_) if is_megatron_index(file)? => {
                            return Err(DataError::bad_input(&bin, "is missing; put it beside its .idx"));
                        }
                        Err(_) => continue,
                    }
                }
                _ => continue,
            }
            is_taken[number] = true;
        }
        let mut is_taken = is_taken.into_iter();
        files.retain(|_| is_taken.next() == Some(false));
        Ok(arrays)
    }

    fn npy(file: &InputFile) -> Result<Self, DataError> {
        let refuse = |problem: String| DataError::bad_input(&file.path, problem);
        let mut reader = file.open_at(0).map_err(|error| file.unreadable(error))?.take(file.bytes);
        let header = NpyHeader::from_reader(&mut reader)
            .map_err(|error| refuse(format!("has no NumPy header ({error}); write it with numpy.save")))?;
        let integer = match header.dtype() {
            DType::Plain(kind) if matches!(kind.type_char(), TypeChar::Int | TypeChar::Uint) => {
                Integer::of(&kind)
            }
            other => {
                return Err(refuse(format!("holds {}, and not integers; save token ids", other.descr())));
            }
        };
        if header.order() == Order::Fortran && header.shape().len() > 1 {
            return Err(refuse("is in Fortran order; save numpy.ascontiguousarray of it".into()));
        }
        let (found_bytes, expected_bytes) = (reader.limit(), header.len().saturating_mul(integer.bytes));
        if found_bytes != expected_bytes {
            return Err(refuse(format!(
                "has {found_bytes} bytes of tokens, and its header says {expected_bytes}; copy it again"
            )));
        }
        Ok(Self { file: file.clone(), start_bytes: file.bytes - found_bytes, integer })
    }

    fn megatron(index: &InputFile, bin: &InputFile) -> Result<Self, DataError> {
        let refuse = |file: &InputFile, problem: &str| {
            let remedy = "copy it again, or make it again with Megatron's preprocess_data.py";
            DataError::bad_input(&file.path, format!("{problem}; {remedy}"))
        };
        let unreadable = |error| index.unreadable(error);
        if index.bytes < MEGATRON_HEADER_BYTES || !is_megatron_index(index)? {
            return Err(refuse(index, "is truncated, or is not a Megatron index"));
        }
        let mut reader = index.open_at(MEGATRON_MAGIC.len() as u64).map_err(unreadable)?;
        let mut next = |bytes| read_unsigned(&mut reader, bytes).map_err(unreadable);
        let (version, type_code, sequences, documents) = (next(8)?, next(1)?, next(8)?, next(8)?);
        let (bytes, is_signed) = match (version, type_code) {
            (1, 1) => (1, false),
            (1, 2) => (1, true),
            (1, 3) => (2, true),
            (1, 4) => (4, true),
            (1, 5) => (8, true),
            (1, 8) => (2, false),
            _ => {
                let problem =
                    format!("has version {version} and type {type_code}, not version 1 and an integer");
                return Err(refuse(index, &problem));
            }
        };
        // A length and a byte offset for each sequence, then each document's first sequence.
        let expected_bytes =
            u128::from(MEGATRON_HEADER_BYTES) + 12 * u128::from(sequences) + 8 * u128::from(documents);
        if u128::from(index.bytes) < expected_bytes {
            let problem =
                format!("is truncated: it has {} bytes, and its header says {expected_bytes}", index.bytes);
            return Err(refuse(index, &problem));
        }
        let mut offsets = index.open_at(MEGATRON_HEADER_BYTES + 4 * sequences).map_err(unreadable)?;
        let mut end_bytes = 0;
        for sequence in 0..sequences {
            if read_unsigned(&mut offsets, 8).map_err(unreadable)? != end_bytes {
                return Err(refuse(
                    index,
                    &format!("is damaged: sequence {sequence} does not follow the one before"),
                ));
            }
            end_bytes += next(4)? * bytes;
        }
        if bin.bytes != end_bytes {
            return Err(refuse(bin, &format!("has {} bytes, and its .idx says {end_bytes}", bin.bytes)));
        }
        Ok(Self {
            file: bin.clone(),
            start_bytes: 0,
            integer: Integer { bytes, is_signed, is_big_endian: false },
        })
    }

    fn bytes(&self) -> u64 {
        self.file.bytes - self.start_bytes
    }

    /// The tokens, in bounded runs. Stop at the first error.
    pub fn read(&self, vocab: usize, on_read: OnRead) -> impl Iterator<Item = Result<Vec<u32>, DataError>> {
        let (mut reader, mut left_bytes) = (self.file.open_at(self.start_bytes), self.bytes());
        iter::from_fn(move || {
            let mut bytes = vec![0; left_bytes.min(RUN_TOKENS * self.integer.bytes) as usize];
            left_bytes -= bytes.len() as u64;
            on_read(bytes.len() as u64);
            (!bytes.is_empty()).then(|| {
                let reader = reader.as_mut().map_err(|error| self.file.unreadable(error))?;
                reader.read_exact(&mut bytes).map_err(|error| self.file.unreadable(error))?;
                bytes
                    .chunks_exact(self.integer.bytes as usize)
                    .map(|bytes| self.token(bytes, vocab))
                    .collect()
            })
        })
    }

    fn token(&self, bytes: &[u8], vocab: usize) -> Result<u32, DataError> {
        let value = self.integer.decode(bytes);
        let token = u32::try_from(value).ok().filter(|token| (*token as usize) < vocab);
        token.ok_or_else(|| DataError::bad_input(&self.file.path, outside(value, vocab)))
    }
}

pub(super) fn outside(token: impl std::fmt::Display, vocab: usize) -> String {
    format!(
        "holds the token {token}, outside the vocabulary of {vocab}; give the --tokenizer that made it, or its size as --vocab"
    )
}

fn name_within(place: &Path, file: &InputFile) -> String {
    file.path.strip_prefix(place).unwrap_or(&file.path).to_string_lossy().to_lowercase()
}

/// A side array is skipped, so the prompts or the padding that it marks would be trained on.
fn check_excludes_nothing(place: &Path, file: &InputFile) -> Result<(), DataError> {
    let name = name_within(place, file);
    let has_word = |words| name.split(|it: char| !it.is_ascii_alphabetic()).any(|it| is_among(it, words));
    let excluded = match (has_word("mask masks"), has_word("label labels")) {
        (true, _) if !has_word("special") => 0,
        (false, true) => IGNORED,
        _ => return Ok(()),
    };
    let unreadable = |error| file.unreadable(error);
    let mut reader = BufReader::new(file.open_at(0).map_err(unreadable)?);
    let header = NpyHeader::from_reader(&mut reader).map_err(unreadable)?;
    let DType::Plain(kind) = header.dtype() else { return Ok(()) };
    // A zero has the same bytes in every type.
    let integer @ Integer { bytes: 1..=8, .. } = Integer::of(&kind) else { return Ok(()) };
    let mut value = vec![0; integer.bytes as usize];
    for _ in 0..header.len() {
        reader.read_exact(&mut value).map_err(unreadable)?;
        if integer.decode(&value) == i128::from(excluded) {
            let problem = "excludes tokens from the loss, which a source of arrays cannot do; save records with \
                           `input_ids` and `labels` as Parquet or JSON, or move it away to train on every token";
            return Err(DataError::bad_input(&file.path, problem));
        }
    }
    Ok(())
}

/// What the last telling word of its path says, as in `tokens_lengths_07.npy` or `attention_mask/0.npy`.
///
/// Megatron keeps the order of its samples beside its tokens, and other tools keep their lengths or masks there.
fn holds_tokens(place: &Path, file: &InputFile) -> Option<bool> {
    const OF_TOKENS: &str = "input inputs token tokens";
    const OF_OTHERS: &str = "index indices idx indexmap offset offsets length lengths len lens seqlens sizes mask masks \
        label labels target targets position positions pos type types segment segments weights starts ends boundaries";
    let name = name_within(place, file);
    let mut words = name.rsplit(|it: char| !it.is_ascii_alphabetic());
    let last = words.find(|word| is_among(word, OF_TOKENS) || is_among(word, OF_OTHERS))?;
    Some(is_among(last, OF_TOKENS) && !name.contains("_indexmap"))
}

pub(super) fn is_megatron_index(file: &InputFile) -> Result<bool, DataError> {
    file.starts_with(MEGATRON_MAGIC)
}

fn read_unsigned(reader: &mut impl Read, bytes: usize) -> io::Result<u64> {
    let mut value = [0; 8];
    reader.read_exact(&mut value[..bytes]).map(|()| u64::from_le_bytes(value))
}
