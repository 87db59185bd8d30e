//! Text files as editors save them.

use std::io::Read;

/// A text without its byte order mark, and in UTF-8 if that mark says UTF-16. All other bytes pass unchanged.
pub fn decoded<R: Read>(text: R) -> encoding_rs_io::DecodeReaderBytes<R, Vec<u8>> {
    encoding_rs_io::DecodeReaderBytesBuilder::new().utf8_passthru(true).strip_bom(true).build(text)
}
