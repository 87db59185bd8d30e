//! Cuts the stream of one safetensors file into the shards and the index that `save_pretrained` would write.
//!
//! Invariants:
//! - Each byte is written once, and only the header is held in memory.
//! - Tensors keep their order and are never cut, so one that is larger than a shard may be has a shard of its own.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io::{self, BufWriter, Read, Write};
use std::path::{Path, PathBuf};

use safetensors::Dtype;
use safetensors::tensor::Metadata;
use serde_json::{Map, json};

use super::export::{header_of, pretty};
use super::import::parse_header;
use super::{ExportFile, INDEX_FILE};

const LENGTH_BYTES: usize = size_of::<u64>();
/// Above that of a model with the most experts that a job may have.
const HEADER_BYTES_MAX: u64 = 1 << 30;
const BUFFER_BYTES: usize = 1 << 20;

type Described = (String, Vec<usize>, Dtype);

/// Writes the weights of a model folder. A model that fits in one shard becomes `model.safetensors`.
pub struct ShardWriter {
    folder: PathBuf,
    shard_bytes_max: u64,
    /// A further file, which is open at its first value, and its tensors. They follow those of the stream.
    appended: Option<(File, Metadata)>,
    /// The start of the stream, until its header is whole.
    header: Vec<u8>,
    /// The bytes of values that the stream has yet to bring, once its header is whole.
    awaited: Option<u64>,
    /// The files that are not full yet.
    shards: VecDeque<Shard>,
}

struct Shard {
    path: PathBuf,
    header: Vec<u8>,
    /// The bytes of values that it lacks.
    room: u64,
    file: Option<BufWriter<File>>,
}

impl ShardWriter {
    /// Removes the weights of an earlier attempt from `folder`. The tensors in the file `appended` join those of the stream.
    pub fn create(folder: &Path, shard_bytes_max: u64, appended: Option<&Path>) -> io::Result<Self> {
        for entry in fs::read_dir(folder)? {
            let entry = entry?;
            if entry
                .file_name()
                .to_str()
                .is_some_and(|it| it.starts_with("model") && it.contains(".safetensors"))
            {
                fs::remove_file(entry.path())?;
            }
        }
        let open = |path| -> io::Result<_> {
            let (mut file, mut header) = (File::open(path)?, vec![0; LENGTH_BYTES]);
            file.read_exact(&mut header)?;
            header.resize(header_bytes(&header)?, 0);
            file.read_exact(&mut header[LENGTH_BYTES..])?;
            Ok((file, parse_header(&header[LENGTH_BYTES..])?))
        };
        let (folder, appended) = (folder.to_owned(), appended.map(open).transpose()?);
        Ok(Self {
            folder,
            shard_bytes_max,
            appended,
            header: Vec::new(),
            awaited: None,
            shards: VecDeque::new(),
        })
    }

    /// Whether the stream has brought all that its header lists.
    pub fn is_whole(&self) -> bool {
        self.awaited == Some(0)
    }

    /// Adds the further tensors. It fails if the stream was cut short.
    pub fn finish(mut self) -> io::Result<()> {
        let cut_short =
            || io::Error::new(io::ErrorKind::UnexpectedEof, "the weights end before their last tensor");
        if !self.is_whole() {
            return Err(cut_short());
        }
        if let Some((mut file, metadata)) = self.appended.take() {
            self.awaited = Some(metadata.data_len() as u64);
            io::copy(&mut file, &mut self)?;
        }
        self.fill(&[])?;
        if self.shards.is_empty() { Ok(()) } else { Err(cut_short()) }
    }

    fn plan(&mut self) -> io::Result<()> {
        let (streamed, header) =
            (parse_header(&self.header[LENGTH_BYTES..])?, std::mem::take(&mut self.header));
        let mut groups: Vec<(Vec<Described>, u64)> = vec![Default::default()];
        for metadata in [&streamed].into_iter().chain(self.appended.iter().map(|(_, it)| it)) {
            for name in metadata.offset_keys() {
                let info = metadata.info(&name).expect("it has listed the name");
                let bytes = (info.data_offsets.1 - info.data_offsets.0) as u64;
                if groups
                    .last()
                    .is_some_and(|&(_, sum)| sum > 0 && bytes > 0 && sum + bytes > self.shard_bytes_max)
                {
                    groups.push(Default::default());
                }
                let (tensors, sum) = groups.last_mut().expect("there is a first");
                tensors.push((name, info.shape.clone(), info.dtype));
                *sum += bytes;
            }
        }
        let (count, total_size) = (groups.len(), groups.iter().map(|(_, bytes)| bytes).sum::<u64>());
        let mut weight_map = Map::new();
        for (number, (tensors, room)) in (1..).zip(groups) {
            let name = match count {
                1 => ExportFile::Weights.name().to_owned(),
                _ => format!("model-{number:05}-of-{count:05}.safetensors"),
            };
            weight_map.extend(tensors.iter().map(|(tensor, ..)| (tensor.clone(), json!(name))));
            let header =
                if count == 1 && self.appended.is_none() { header.clone() } else { header_of(tensors).0 };
            self.shards.push_back(Shard { path: self.folder.join(name), header, room, file: None });
        }
        if count > 1 {
            let index = json!({ "metadata": { "total_size": total_size }, "weight_map": weight_map });
            fs::write(self.folder.join(INDEX_FILE), pretty(&index))?;
        }
        self.awaited = Some(streamed.data_len() as u64);
        Ok(())
    }

    fn fill(&mut self, mut values: &[u8]) -> io::Result<()> {
        while let Some(Shard { path, header, room, file }) = self.shards.front_mut() {
            let file = match file {
                Some(file) => file,
                None => {
                    let file = file.insert(BufWriter::with_capacity(BUFFER_BYTES, File::create(path)?));
                    file.write_all(header).map(|()| file)?
                }
            };
            let (own, later) = values.split_at(values.len().min(*room as usize));
            file.write_all(own)?;
            (values, *room) = (later, *room - own.len() as u64);
            if *room > 0 {
                break;
            }
            file.flush()?;
            self.shards.pop_front();
        }
        Ok(())
    }
}

/// The size of a header, as far as its `start` shows it.
fn header_bytes(start: &[u8]) -> io::Result<usize> {
    match start.first_chunk().map_or(0, |length| u64::from_le_bytes(*length)) {
        json_bytes @ ..=HEADER_BYTES_MAX => Ok(LENGTH_BYTES + json_bytes as usize),
        _ => Err(io::Error::new(io::ErrorKind::InvalidData, "the header of the weights is damaged")),
    }
}

impl Write for ShardWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let Some(awaited) = self.awaited else {
            let count = bytes.len().min(header_bytes(&self.header)? - self.header.len());
            self.header.extend(&bytes[..count]);
            if self.header.len() == header_bytes(&self.header)? {
                self.plan()?;
            }
            return Ok(count);
        };
        let too_long =
            || io::Error::new(io::ErrorKind::InvalidData, "the weights go on after their last tensor");
        self.awaited = Some(awaited.checked_sub(bytes.len() as u64).ok_or_else(too_long)?);
        self.fill(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.shards.front_mut().and_then(|shard| shard.file.as_mut()).map_or(Ok(()), Write::flush)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::weights::{ExportDtype, ModelFolder, safetensors_header};

    const SIZES: [usize; 6] = [3, 0, 40, 5, 5, 0];

    fn file_of(prefix: &str) -> Vec<u8> {
        let tensors = SIZES.iter().enumerate().map(|(index, &size)| (format!("{prefix}{index}"), vec![size]));
        let (header, _) = safetensors_header(tensors.collect(), |_| ExportDtype::F32);
        [header, ExportDtype::F32.encode(&Vec::from_iter((0..53).map(|it| it as f32)))].concat()
    }

    #[test]
    fn every_tensor_arrives_however_the_stream_and_the_shards_are_cut() {
        let (folder, stream) = (tempfile::tempdir().unwrap(), file_of("a"));
        let further = folder.path().join("further");
        fs::write(&further, file_of("b")).unwrap();
        for (shard_bytes_max, piece_bytes, shards) in [(1, 1, 8), (40, 7, 6), (212, 1000, 2), (424, 3, 1)] {
            let mut writer = ShardWriter::create(folder.path(), shard_bytes_max, Some(&further)).unwrap();
            stream.chunks(piece_bytes).for_each(|piece| writer.write_all(piece).unwrap());
            writer.finish().unwrap();
            assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1 + shards + usize::from(shards > 1));
            let written = ModelFolder::open(folder.path()).unwrap();
            for prefix in ["a", "b"] {
                let values = SIZES.iter().enumerate().flat_map(|(index, &size)| {
                    let mut values = vec![0.0; size];
                    written
                        .read(&format!("{prefix}{index}"), &[size], 0, &mut values)
                        .map(|_| values)
                        .unwrap()
                });
                assert!(values.eq((0..53).map(|it| it as f32)));
            }
        }
    }

    #[test]
    fn only_a_stream_of_the_right_length_is_taken_and_one_shard_is_that_stream() {
        let (folder, stream) = (tempfile::tempdir().unwrap(), file_of("a"));
        let write = |bytes: &[u8]| {
            let mut writer = ShardWriter::create(folder.path(), u64::MAX, None)?;
            writer.write_all(bytes).and_then(|()| writer.finish())
        };
        assert!((0..stream.len()).all(|length| write(&stream[..length]).is_err()));
        assert!(
            [[&stream[..], &[0]].concat(), vec![255; 20], vec![0; 20]].iter().all(|it| write(it).is_err())
        );
        write(&stream).unwrap();
        assert_eq!(fs::read(folder.path().join(ExportFile::Weights.name())).unwrap(), stream);
    }
}
