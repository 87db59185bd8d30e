//! Reads a model folder, in parts of tensors: an export, a published model, or what transformers'
//! `save_pretrained` wrote, in one file or several, in f32, bf16 or f16, or [quantized](super::quantized).
//!
//! Nothing in the folder is trusted. Every size is checked before it is used, and no name in it
//! leads out of it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crate::{ModelConfig, hugging_face};
use half::{bf16, f16};
use parking_lot::Mutex;
use safetensors::Dtype;
use safetensors::tensor::{Metadata, TensorInfo};
use serde::Deserialize;
use serde_json::value::RawValue;
use serde_json::{Map, Value};
use trimtab_numerics::tiles;

use crate::weights::quantized::QuantizedTensors;
use crate::weights::twin::{has_a_row_for_each_expert, twin_of};
use crate::weights::untrained::is_untrained;
use crate::weights::{ExportFile, FolderError, OwnModel, TensorList, TensorSum};

/// Says which shard has each tensor.
pub const INDEX_FILE: &str = "model.safetensors.index.json";
const ADAPTER_FILE: &str = "adapter_config.json";
/// As in the safetensors library.
const JSON_BYTES_MAX: u64 = 100_000_000;
/// What JSON may take once it is parsed. It is enough for a vocabulary of a million tokens.
const PARSED_BYTES_MAX: usize = 256 << 20;
/// A tensor's entry has eight or nine commas and colons, so all headers of a folder may list about a million tensors.
const HEADER_VALUES_MAX: usize = 8 << 20;
/// For a tensor's type, shape and offsets.
const ENTRY_BYTES_MAX: usize = 1 << 10;
/// Bounds the memory that reading a whole tensor needs.
pub(super) const READ_VALUES: usize = 1 << 21;
/// The digest takes several times as long as reading from a local disk.
const SUM_THREADS_MAX: usize = 8;

/// A tensor's shard, and where it lies there.
pub(super) type Place = (usize, TensorInfo);
pub(super) type Tensors = BTreeMap<String, Place>;

/// A Hugging Face folder, open for reading.
pub struct ModelFolder {
    path: PathBuf,
    open: OpenFile,
    shards: Vec<Shard>,
    tensors: Tensors,
    quantized: QuantizedTensors,
    /// A tensor that several shards have. The last of them counts.
    repeated: Option<String>,
    /// The tensors that are read as the nearest bfloat16.
    rounded: BTreeSet<String>,
}

/// Opens each file of a folder. A server gives its own, which checks where the open file lies.
pub type OpenFile = Arc<dyn Fn(&Path) -> io::Result<FolderFile> + Send + Sync>;
type ReadAt = Box<dyn Fn(&mut [u8], u64) -> io::Result<()> + Send + Sync>;

/// An open file of a folder, on a disk or elsewhere.
pub struct FolderFile {
    /// Its size.
    pub bytes: u64,
    /// Fills a buffer with the bytes from an offset on.
    pub read_at: ReadAt,
}

impl TryFrom<File> for FolderFile {
    type Error = io::Error;

    fn try_from(file: File) -> io::Result<Self> {
        Ok(Self {
            bytes: file.metadata()?.len(),
            read_at: Box::new(move |buffer, at| file.read_exact_at(buffer, at)),
        })
    }
}

impl FolderFile {
    fn read(&self, offset: u64, bytes: u64) -> io::Result<Vec<u8>> {
        let mut buffer = vec![0; bytes as usize];
        (self.read_at)(&mut buffer, offset).map(|()| buffer)
    }
}

fn open_any_file() -> OpenFile {
    Arc::new(|path: &Path| File::open(path)?.try_into())
}

impl std::fmt::Debug for ModelFolder {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "ModelFolder({})", self.path.display())
    }
}

struct Shard {
    path: PathBuf,
    file: FolderFile,
    data_offset: u64,
}

impl ModelFolder {
    /// Reads the files' headers, but no weights.
    pub fn open(path: &Path) -> Result<Self, FolderError> {
        Self::open_with(path, open_any_file())
    }

    /// The same, with every file opened by `open`.
    pub fn open_with(path: &Path, open: OpenFile) -> Result<Self, FolderError> {
        Self::open_files(path, shard_names(path, &open)?, open)
    }

    pub(super) fn open_files(
        path: &Path,
        names: BTreeSet<String>,
        open: OpenFile,
    ) -> Result<Self, FolderError> {
        let (mut shards, mut tensors, mut repeated) = (Vec::new(), BTreeMap::new(), None);
        let mut room = HeaderRoom::default();
        for name in names {
            let path = path.join(name);
            let (file, data_offset, metadata) =
                open(&path).and_then(|file| read_header(file, &mut room)).map_err(unreadable(&path))?;
            for (name, info) in metadata.tensors() {
                if tensors.insert(name.clone(), (shards.len(), info.clone())).is_some() {
                    repeated = Some(name);
                }
            }
            shards.push(Shard { path, file, data_offset });
        }
        let config = QuantizedTensors::has_fp8(&tensors).then(|| Self::config_in(path, &open)).transpose()?;
        let quantized =
            QuantizedTensors::take_from(&mut tensors, config.and_then(|it| hugging_face::fp8_block(&it)))
                .map_err(|problem| FolderError::new(path, problem))?;
        Ok(Self {
            path: path.to_owned(),
            open,
            shards,
            tensors,
            quantized,
            repeated,
            rounded: BTreeSet::new(),
        })
    }

    /// Fails if transformers may load other weights from the folder, or its owner may have meant others.
    pub fn check_unambiguous(&self) -> Result<(), FolderError> {
        let has = |name: &str| self.has_file(name);
        if has(ADAPTER_FILE)? {
            return Err(self
                .error(format!("has an {ADAPTER_FILE}; merge the adapter into the weights, or remove it")));
        }
        if !self.config()?["transformers_weights"].is_null() {
            let problem =
                "has a config.json that names its weights in transformers_weights; save the model again";
            return Err(self.error(problem.to_owned()));
        }
        let config = self.config()?;
        hugging_face::check_quantization(&config)
            .map_err(|error| self.error(format!("cannot be used: {error}")))?;
        if hugging_face::quantization(&config).is_some() && self.quantized.is_empty() {
            let problem = "has a quantization_config in its config.json, and no weights with scales; remove that key if \
                           the weights have been dequantized";
            return Err(self.error(problem.to_owned()));
        }
        let whole = ExportFile::Weights.name();
        for name in indexed_names(&self.path, &self.open)?.into_iter().flatten() {
            if name != whole && has(whole)? && has(&name)? {
                return Err(self.error(format!(
                    "has both {whole} and shards such as {name}, which may hold different weights; remove {whole} or \
                     {INDEX_FILE}"
                )));
            }
        }
        let Some(name) = &self.repeated else { return Ok(()) };
        Err(self.error(format!("has {name} in one shard, and so has another shard; save the model again")))
    }

    /// Fails if this is the export of a job with code of its own, which may have changed what the class computes.
    pub fn check_needs_no_code(&self) -> Result<(), FolderError> {
        check_needs_no_code(&self.config()?).map_err(|problem| self.error(problem.into()))
    }

    /// Fails if transformers may read `config.json` as another model than [`Self::read_config`] does.
    pub fn check_config_understood(&self) -> Result<(), FolderError> {
        hugging_face::check_understood(&self.config()?)
            .map_err(|error| self.error(format!("cannot be used: {error}")))
    }

    /// Reads only `config.json`, as that of a native model: its sizes and its vocabulary.
    pub fn read_config(path: &Path) -> Result<(ModelConfig, usize), FolderError> {
        Self::read_config_with(path, &open_any_file())
    }

    /// The same, with the file opened by `open`.
    pub fn read_config_with(path: &Path, open: &OpenFile) -> Result<(ModelConfig, usize), FolderError> {
        hugging_face::parse_config(&Self::config_in(path, open)?)
            .map_err(|error| FolderError::new(path, format!("cannot be used: {error}")))
    }

    /// Reads only `config.json`, whatever it describes.
    pub fn config_in(path: &Path, open: &OpenFile) -> Result<Value, FolderError> {
        Self::json_in(path, ExportFile::Config, open).map_err(|error| {
            let problem = "holds an adapter; name it in init.adapter, and its base model in init.path";
            let is_adapter = error.is_missing && has_file(path, ADAPTER_FILE, open).unwrap_or(false);
            if is_adapter {
                FolderError { is_missing: true, ..FolderError::new(path, problem) }
            } else {
                error
            }
        })
    }

    pub(super) fn json_in(path: &Path, file: ExportFile, open: &OpenFile) -> Result<Value, FolderError> {
        let file = path.join(file.name());
        open(&file).and_then(read_json).map_err(unreadable(&file))
    }

    /// Whether it has a selection bias for which its class has no place.
    pub fn has_added_bias(&self) -> bool {
        self.tensors.keys().any(|name| name.ends_with(".steering.bias"))
    }

    /// Whether the folder has a tensor of this name.
    pub fn has(&self, name: &str) -> bool {
        self.tensors.contains_key(name)
    }

    pub(super) fn shape_of(&self, name: &str) -> Option<&Vec<usize>> {
        self.tensors.get(name).map(|(_, info)| &info.shape)
    }

    pub(super) fn has_only_bf16(&self) -> bool {
        self.tensors.values().all(|place| self.dtype_at(place) == Dtype::BF16)
    }

    /// The name, the shape and the type of each tensor, once it is dequantized.
    pub(super) fn described(&self) -> impl Iterator<Item = (String, Vec<usize>, Dtype)> {
        self.tensors.iter().map(|(name, place)| (name.clone(), place.1.shape.clone(), self.dtype_at(place)))
    }

    fn dtype_at(&self, place: &Place) -> Dtype {
        self.quantized.around(place).map_or(place.1.dtype, |_| Dtype::BF16)
    }

    pub(super) fn is_quantized(&self, name: &str) -> bool {
        self.tensors.get(name).is_some_and(|place| self.quantized.around(place).is_some())
    }

    /// Fails if the folder has a tensor that is not in `used`, since the job would then train another model. Those
    /// that its own class would ignore too are allowed.
    pub fn check_has_only(&self, used: &BTreeSet<String>) -> Result<(), FolderError> {
        let config = self.config()?;
        let mut unused = self.tensors.iter().filter(|(name, (_, info))| {
            // Of what `steer` saves, a job takes only the bias.
            let is_steering = name.contains(".steering.") && !name.ends_with(".steering.bias");
            let is_ignored = is_steering || name.ends_with("rotary_emb.inv_freq") || info.shape.contains(&0);
            !(used.contains(*name) || is_ignored || is_untrained(&config, name))
        });
        let Some((name, _)) = unused.next() else { return Ok(()) };
        Err(self.error(format!(
            "has {name} and {} other tensors that the job's model does not use, so it holds another model; give the \
             job that model's sizes, or save the folder without them",
            unused.count()
        )))
    }

    /// Its `config.json`, or null if it has none.
    pub fn config(&self) -> Result<Value, FolderError> {
        let path = self.path.join(ExportFile::Config.name());
        Ok(read_if_present(&path, &self.open, read_json)?.unwrap_or_default())
    }

    /// The keys of one of its JSON files, if it has that.
    pub(super) fn keys_in(&self, file: ExportFile) -> Result<Option<Map<String, Value>>, FolderError> {
        let read = |file| Ok(serde_json::from_value(read_json(file)?)?);
        read_if_present(&self.path.join(file.name()), &self.open, read)
    }

    /// Whether it has a file of this name.
    pub fn has_file(&self, name: &str) -> Result<bool, FolderError> {
        has_file(&self.path, name, &self.open)
    }

    /// The text of one of its files, if it has that.
    pub fn text_in(&self, name: &str) -> Result<Option<String>, FolderError> {
        let read = |file| String::from_utf8(read_text(file)?).map_err(io::Error::other);
        read_if_present(&self.path.join(name), &self.open, read)
    }

    pub(super) fn bytes_in(&self, name: &str) -> Result<Option<Vec<u8>>, FolderError> {
        bytes_in(&self.path.join(name), &self.open)
    }

    /// The CRC-32 of the bytes of a tensor that the folder has.
    pub fn checksum(&self, name: &str) -> Result<u32, FolderError> {
        let of = |&(shard, TensorInfo { data_offsets: (start, end), .. }): &Place| {
            self.checksum_at(shard, start, end)
        };
        let scales = self.quantized.around(&self.tensors[name]).map_or(Ok(0), |(whole, _)| of(&whole.scales));
        Ok(of(&self.tensors[name])? ^ scales?)
    }

    /// The folder without the second of its [twin experts](super::with_twin_experts). `None` if they are not alike.
    pub fn without_twin_experts(mut self) -> Result<Option<Self>, FolderError> {
        for name in Vec::from_iter(self.tensors.keys().cloned()) {
            if let Some(twin) = twin_of(&name) {
                if !self.has(&twin) || self.checksum(&twin)? != self.checksum(&name)? {
                    return Ok(None);
                }
                self.tensors.remove(&twin);
            } else if has_a_row_for_each_expert(&name) {
                let (shard, mut info) = self.tensors[&name].clone();
                let (start, end) = info.data_offsets;
                let middle = start.midpoint(end);
                if info.shape.first() != Some(&2)
                    || self.checksum_at(shard, start, middle)? != self.checksum_at(shard, middle, end)?
                {
                    return Ok(None);
                }
                (info.shape[0], info.data_offsets.1) = (1, middle);
                self.tensors.insert(name, (shard, info));
            }
        }
        Ok(Some(self))
    }

    /// The folder with the tensors of the published form of `model`, also if it has those of transformers' `state_dict`.
    pub fn into_published(mut self, model: &ModelConfig) -> Self {
        super::state_dict::publish(&mut self.tensors, model);
        self
    }

    /// The folder with the names that `model` gives its tensors, where transformers would load them from others.
    pub fn into_names_of(mut self, model: &OwnModel) -> Self {
        super::state_dict::rename_for(&mut self.tensors, &model.tensors(), model.other_names());
        self
    }

    /// The folder with its language model below `language_model` if it `nests`, and otherwise not, in names that follow a `prefix`.
    pub(super) fn with_language_model(mut self, prefix: &str, nests: bool) -> Self {
        super::state_dict::move_language_model(&mut self.tensors, prefix, nests);
        self
    }

    /// Some of the bytes of a tensor that the folder has.
    pub(super) fn bytes_of(&self, name: &str, bytes: Range<usize>) -> Result<Vec<u8>, FolderError> {
        let (shard, TensorInfo { data_offsets: (start, _), .. }) = self.tensors[name];
        self.bytes_at(shard, start + bytes.start..start + bytes.end)
    }

    fn bytes_at(&self, shard: usize, bytes: Range<usize>) -> Result<Vec<u8>, FolderError> {
        let Shard { path, file, data_offset } = &self.shards[shard];
        file.read(data_offset + bytes.start as u64, bytes.len() as u64).map_err(unreadable(path))
    }

    fn checksum_at(&self, shard: usize, start: usize, end: usize) -> Result<u32, FolderError> {
        let Shard { path, file, data_offset } = &self.shards[shard];
        let (mut hasher, mut buffer) = (crc32fast::Hasher::new(), vec![0; READ_VALUES]);
        for at in (start..end).step_by(READ_VALUES) {
            let bytes = &mut buffer[..READ_VALUES.min(end - at)];
            (file.read_at)(bytes, data_offset + at as u64).map_err(unreadable(path))?;
            hasher.update(bytes);
        }
        Ok(hasher.finalize())
    }

    /// Where it is.
    pub fn path(&self) -> &Path {
        &self.path
    }

    pub(crate) fn error(&self, problem: String) -> FolderError {
        FolderError::new(&self.path, problem)
    }

    /// Whether the folder's tokenizer and `tokenizer_json` have an added token under different numbers.
    pub fn has_other_added_tokens(&self, tokenizer_json: &[u8]) -> Result<bool, FolderError> {
        let path = self.path.join(ExportFile::Tokenizer.name());
        let ours = read_if_present(&path, &self.open, |file| added_tokens(&read_text(file)?))?;
        let mut all = self.declared_tokens()?;
        all.extend(ours.into_iter().flatten());
        let theirs = added_tokens(tokenizer_json).unwrap_or_default();
        Ok(all.iter().any(|(text, id)| theirs.get(text).is_some_and(|their| their != id)))
    }

    /// The tokens that transformers adds from the files beside `tokenizer.json`. One that is not JSON declares none.
    fn declared_tokens(&self) -> Result<BTreeMap<String, u64>, FolderError> {
        let read = |name: &str| {
            let text = read_if_present(&self.path.join(name), &self.open, read_text)?;
            Ok::<_, FolderError>(text.and_then(|text| parse_json(&text).ok()).unwrap_or_default())
        };
        if let Some(by_number) = read("tokenizer_config.json")?["added_tokens_decoder"].as_object() {
            let numbered = |(id, token): (&String, &Value)| {
                Some((token["content"].as_str()?.to_owned(), id.parse().ok()?))
            };
            return Ok(by_number.iter().filter_map(numbered).collect());
        }
        Ok(serde_json::from_value(read("added_tokens.json")?).unwrap_or_default())
    }

    /// Fills `values` with those of a tensor from index `first` on, and returns their share of the digest.
    pub fn read(
        &self,
        name: &str,
        shape: &[usize],
        first: usize,
        values: &mut [f32],
    ) -> Result<TensorSum, FolderError> {
        self.read_values(name, shape, first, values).map(|()| TensorSum::of(name, first, values))
    }

    pub(super) fn read_values(
        &self,
        name: &str,
        shape: &[usize],
        first: usize,
        values: &mut [f32],
    ) -> Result<(), FolderError> {
        assert!(first + values.len() <= shape.iter().product());
        let Some(place @ (shard, info)) = self.tensors.get(name).filter(|(_, info)| info.shape == shape)
        else {
            let problem = format!(
                "has no tensor {name} of shape {shape:?}, which the job's model has; use a whole folder of the same model"
            );
            return Err(FolderError::new(&self.path, problem));
        };
        let path = &self.shards[*shard].path;
        if let Some((whole, offset)) = self.quantized.around(place) {
            whole.read(&|shard, bytes| self.bytes_at(shard, bytes), offset + first, values)?;
        } else if let Some(decode) = decoder_of(info.dtype) {
            let width = info.dtype.bitsize() / 8;
            decode(&self.bytes_of(name, first * width..(first + values.len()) * width)?, values);
        } else {
            let problem = format!(
                "holds {name} as {}, and has no scales for it that trimtab reads; {}",
                info.dtype,
                hugging_face::READABLE_WEIGHTS
            );
            return Err(FolderError::new(path, problem));
        }
        if self.rounded.contains(name) {
            round_to_bf16(values);
        }
        // Without an early exit, this is done in vectors.
        if values.iter().fold(false, |found, value| found | !value.is_finite()) {
            return Err(FolderError::new(
                path,
                format!("has values in {name} that are not finite; use another"),
            ));
        }
        Ok(())
    }

    /// Whether a tensor has a value that no bfloat16 holds, among its first `values_max`.
    pub fn is_finer_than_bf16(
        &self,
        name: &str,
        shape: &[usize],
        values_max: usize,
    ) -> Result<bool, FolderError> {
        if self.tensors.get(name).is_some_and(|place| self.dtype_at(place) == Dtype::BF16) {
            return Ok(false);
        }
        for piece in tiles(values_max.min(shape.iter().product()), READ_VALUES) {
            let mut values = vec![0.0; piece.len()];
            self.read(name, shape, piece.start, &mut values)?;
            if values.iter().any(|&value| bf16::from_f32(value).to_f32() != value) {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// The folder with these tensors rounded to bfloat16.
    pub fn with_rounded(self, tensors: &TensorList) -> Self {
        Self { rounded: tensors.iter().map(|(name, _)| name.clone()).collect(), ..self }
    }

    /// What that would add to the sum of its values' terms.
    pub fn change_by_rounding(&self, tensors: &TensorList) -> Result<TensorSum, FolderError> {
        let mut change = TensorSum::default();
        for (name, shape) in tensors {
            for piece in tiles(shape.iter().product(), READ_VALUES) {
                let mut values = vec![0.0; piece.len()];
                let before = self.read(name, shape, piece.start, &mut values)?;
                round_to_bf16(&mut values);
                change += TensorSum::of(name, piece.start, &values) - before;
            }
        }
        Ok(change)
    }

    /// Reads all of `tensors`, and gives the sum that their digest is made from.
    pub fn sum(&self, tensors: TensorList) -> Result<TensorSum, FolderError> {
        let runs = tensors.iter().flat_map(|(name, shape)| {
            let quantized = self.tensors.get(name).and_then(|place| self.quantized.around(place));
            let run_values = quantized.map_or(READ_VALUES, |(whole, _)| whole.run_values());
            tiles(shape.iter().product(), run_values).map(move |run| (name, shape, run))
        });
        let runs = Mutex::new(Some(runs.enumerate()));
        let next_run = || runs.lock().as_mut()?.next();
        let work = || {
            let (mut sum, mut values) = (TensorSum::default(), Vec::new());
            while let Some((index, (name, shape, run))) = next_run() {
                values.resize(run.len(), 0.0);
                let read = self.read(name, shape, run.start, &mut values);
                sum += read.inspect_err(|_| *runs.lock() = None).map_err(|error| (index, error))?;
            }
            Ok(sum)
        };
        let values: usize = tensors.iter().map(|(_, shape)| shape.iter().product::<usize>()).sum();
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = (values / READ_VALUES).min(cores).min(SUM_THREADS_MAX);
        let mut sums: Vec<Result<TensorSum, (usize, FolderError)>> = std::thread::scope(|scope| {
            // This thread does the share of any that cannot be started.
            let others = Vec::from_iter(
                (1..threads).flat_map(|_| std::thread::Builder::new().spawn_scoped(scope, work)),
            );
            let others = others
                .into_iter()
                .map(|it| it.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
            [work()].into_iter().chain(others).collect()
        });
        // The first fault in the order of the tensors is reported, whichever thread has met it.
        sums.sort_by_key(|sum| sum.as_ref().err().map(|(index, _)| *index));
        sums.into_iter().try_fold(TensorSum::default(), |all, sum| Ok(all + sum.map_err(|(_, error)| error)?))
    }
}

/// [`ModelFolder::check_needs_no_code`] for the keys of a `config.json`.
pub fn check_needs_no_code(config: &Value) -> Result<(), &'static str> {
    match config.get("trimtab") {
        Some(job) if !job["args"]["config_json"].is_string() => Err(
            "is the export of a job with its own model; set model.code to the folder `code` in it, and model.args to \
             the `args` in its config.json. If that code changes nothing of its class, remove the key `trimtab` there",
        ),
        _ => Ok(()),
    }
}

fn round_to_bf16(values: &mut [f32]) {
    values.iter_mut().for_each(|value| *value = bf16::from_f32(*value).to_f32());
}

pub(super) type Decode = fn(&[u8], &mut [f32]);

/// `None` unless values of this type need no scales.
pub(super) fn decoder_of(dtype: Dtype) -> Option<Decode> {
    Some(match dtype {
        Dtype::F32 => |bytes, values| decode(bytes, values, f32::from_le_bytes),
        Dtype::BF16 => |bytes, values| {
            decode(bytes, values, |it| f32::from_bits(u32::from(u16::from_le_bytes(it)) << 16))
        },
        Dtype::F16 => |bytes, values| decode(bytes, values, |it| f16::from_le_bytes(it).to_f32()),
        _ => return None,
    })
}

fn decode<const BYTES: usize>(bytes: &[u8], values: &mut [f32], one: impl Fn([u8; BYTES]) -> f32) {
    values.iter_mut().zip(bytes.as_chunks().0).for_each(|(value, bytes)| *value = one(*bytes));
}

/// The files that hold the weights. Saving a model whole removes the shards that were there, but leaves their index.
fn shard_names(folder: &Path, open: &OpenFile) -> Result<BTreeSet<String>, FolderError> {
    let whole = ExportFile::Weights.name();
    let Some(names) = indexed_names(folder, open)? else { return Ok([whole.to_owned()].into()) };
    if has_file(folder, whole, open)? {
        for name in &names {
            if !has_file(folder, name, open)? {
                return Ok([whole.to_owned()].into());
            }
        }
    }
    Ok(names)
}

/// The files that the folder's index names, if it names any.
fn indexed_names(folder: &Path, open: &OpenFile) -> Result<Option<BTreeSet<String>>, FolderError> {
    let index = folder.join(INDEX_FILE);
    let json = read_if_present(&index, open, read_json)?.unwrap_or_default();
    let names = json["weight_map"].as_object().into_iter().flatten().map(|(_, name)| {
        let name = name.as_str().filter(|name| !name.contains('/')).map(str::to_owned);
        name.ok_or_else(|| FolderError::new(&index, "must name only files in its own folder"))
    });
    let names: BTreeSet<_> = names.collect::<Result<_, _>>()?;
    Ok((!names.is_empty()).then_some(names))
}

/// The contents of a file, if it exists.
pub(super) fn bytes_in(path: &Path, open: &OpenFile) -> Result<Option<Vec<u8>>, FolderError> {
    read_if_present(path, open, read_text)
}

fn has_file(folder: &Path, name: &str, open: &OpenFile) -> Result<bool, FolderError> {
    Ok(read_if_present(&folder.join(name), open, |_| Ok(()))?.is_some())
}

/// What the remaining headers of a folder may have.
struct HeaderRoom {
    bytes: u64,
    values: usize,
}

impl Default for HeaderRoom {
    fn default() -> Self {
        Self { bytes: JSON_BYTES_MAX, values: HEADER_VALUES_MAX }
    }
}

/// Whether a file of safetensors is as long as its header says.
pub(super) fn has_its_tensors(path: &Path) -> bool {
    open_any_file()(path).and_then(|file| read_header(file, &mut HeaderRoom::default())).is_ok()
}

/// The file, where its data starts, and what lies there.
fn read_header(file: FolderFile, room: &mut HeaderRoom) -> io::Result<(FolderFile, u64, Metadata)> {
    let mut length = [0; 8];
    (file.read_at)(&mut length, 0)?;
    let json_bytes = u64::from_le_bytes(length);
    room.bytes = room.bytes.checked_sub(json_bytes).ok_or_else(too_large)?;
    let text = file.read(length.len() as u64, json_bytes)?;
    let values = text.iter().filter(|byte| b",:".contains(byte)).count();
    room.values = room.values.checked_sub(values).ok_or_else(too_large)?;
    let (metadata, data_offset) = (parse_header(&text)?, length.len() as u64 + json_bytes);
    if file.bytes.checked_sub(data_offset) != Some(metadata.data_len() as u64) {
        return Err(io::Error::other("its size is not what its header says"));
    }
    Ok((file, data_offset, metadata))
}

/// The library's own parser first builds a tree of the whole header, which can take dozens of times its length.
pub(super) fn parse_header(json: &[u8]) -> io::Result<Metadata> {
    let mut tensors = Vec::new();
    for (name, entry) in serde_json::from_slice::<BTreeMap<String, &RawValue>>(json)? {
        match name.as_str() {
            "__metadata__" => {}
            _ if entry.get().len() > ENTRY_BYTES_MAX => return Err(too_large()),
            _ => tensors.push((name, serde_json::from_str::<TensorInfo>(entry.get())?)),
        }
    }
    tensors.sort_by_key(|(_, info)| info.data_offsets);
    Metadata::new(None, tensors).map_err(io::Error::other)
}

fn too_large() -> io::Error {
    io::Error::other("its header is damaged, or the folder's headers have too many values")
}

fn read_json(file: FolderFile) -> io::Result<Value> {
    parse_json(&read_text(file)?)
}

fn read_text(file: FolderFile) -> io::Result<Vec<u8>> {
    file.read(0, file.bytes.min(JSON_BYTES_MAX))
}

/// Parsed JSON can take a hundred times the memory of its text, so that is estimated first.
///
/// The `Infinity` and `NaN` that Python writes become the objects with which transformers 5 spells them.
pub fn parse_json(text: &[u8]) -> io::Result<Value> {
    let (mut parsed_bytes, mut is_in_string, mut is_escaped) = (0, false, false);
    let mut bare_floats = Vec::new();
    for (at, byte) in text.iter().enumerate() {
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            _ if is_in_string => {}
            b',' | b':' => parsed_bytes += 48,
            b'[' => parsed_bytes += 144,
            b'{' => parsed_bytes += 640,
            b'I' | b'N' => {
                let word =
                    ["Infinity", "NaN"].into_iter().find(|word| text[at..].starts_with(word.as_bytes()));
                bare_floats
                    .extend(word.map(|word| at - usize::from(text[..at].ends_with(b"-"))..at + word.len()));
                parsed_bytes += 640;
            }
            _ => {}
        }
        if parsed_bytes > PARSED_BYTES_MAX {
            return Err(io::Error::other("it has too many values"));
        }
    }
    if bare_floats.is_empty() {
        return Ok(serde_json::from_slice(text)?);
    }
    let (mut json, mut copied) = (Vec::new(), 0);
    for word in bare_floats {
        let before = text.get(copied..word.start).unwrap_or_default();
        copied = word.end;
        json.extend([before, br#"{"__float__":""#, &text[word], br#""}"#].concat());
    }
    json.extend(&text[copied..]);
    Ok(serde_json::from_slice(&json)?)
}

/// The numbers of a tokenizer's added tokens, which its vocabulary need not have.
fn added_tokens(tokenizer_json: &[u8]) -> io::Result<BTreeMap<String, u64>> {
    #[derive(Deserialize)]
    struct Tokenizer<'a> {
        #[serde(borrow)]
        added_tokens: Option<&'a RawValue>,
    }
    let list = serde_json::from_slice::<Tokenizer>(tokenizer_json)?.added_tokens;
    let list = list.map_or(Ok(Value::Null), |list| parse_json(list.get().as_bytes()))?;
    let numbered = |token: &Value| Some((token["content"].as_str()?.to_owned(), token["id"].as_u64()?));
    Ok(list.as_array().into_iter().flatten().filter_map(numbered).collect())
}

fn read_if_present<T>(
    path: &Path,
    open: &OpenFile,
    read: impl FnOnce(FolderFile) -> io::Result<T>,
) -> Result<Option<T>, FolderError> {
    match open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        opened => opened.and_then(read).map(Some).map_err(unreadable(path)),
    }
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> FolderError {
    move |error| match error.kind() {
        io::ErrorKind::HostUnreachable => {
            FolderError { is_outage: true, ..FolderError::new(path, format!("cannot be read ({error})")) }
        }
        kind => FolderError {
            is_missing: kind == io::ErrorKind::NotFound,
            ..FolderError::new(path, format!("cannot be read ({error}); use a folder from `trimtab export`"))
        },
    }
}
