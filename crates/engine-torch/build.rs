//! Lists the Python files that the program carries for its workers, so that a host needs no `trimtab` package.

use std::path::Path;
use std::{env, fs};

/// Of `trimtab.torch`, these serve `steer()`, load exports or need the extension module.
const LEFT_OUT: [&str; 7] =
    ["__init__.py", "_export.py", "_kernels.py", "_mixing.py", "_ranks.py", "_routers.py", "_steps.py"];

fn main() -> std::io::Result<()> {
    let python = Path::new(&env::var("CARGO_MANIFEST_DIR").expect("cargo sets it")).join("../../python");
    let mut entries = Vec::new();
    for (folder, left_out) in [("trimtab/torch", &LEFT_OUT[..]), ("trimtab/torch/_worker", &[])] {
        println!("cargo::rerun-if-changed=../../python/{folder}");
        for entry in fs::read_dir(python.join(folder))? {
            let name = entry?.file_name().to_string_lossy().into_owned();
            if name.ends_with(".py") && !left_out.contains(&name.as_str()) {
                // Checkouts that share a target folder also share this list, so it must not name one of them.
                let path = format!(r#"concat!(env!("CARGO_MANIFEST_DIR"), "/../../python/{folder}/{name}")"#);
                entries.push(format!("(\"{folder}/{name}\", include_str!({path}))"));
            }
        }
    }
    entries.sort();
    let out = Path::new(&env::var("OUT_DIR").expect("cargo sets it")).join("python_files.rs");
    fs::write(out, format!("&[{}]", entries.join(",\n")))
}
