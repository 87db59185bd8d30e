# Models out and in

## Export is one stream

**Problem.** A running job replaces its newest step every second, and a model may not fit in the
memory of the server or of the client.

Fetching pieces one request at a time would need a pin that outlives a request, with a lease to end
it. Instead the server sends `model.safetensors` as one response, and the pin lives as long as that
does. The model's flat vectors already have transformers' names and order, so the file is a header
followed by the first third of each piece, and `curl` can fetch it. The header is built with the
safetensors library's types; its writer is not used, because it cannot wait for the network.

A model of 512 experts (203 MB) took 0.8 s. The server's peak memory rose by 9 MB, and the client's was
33 MB. After tide's 160 steps, at 16,384 tokens each, transformers' held-out loss on the export was
3.54747 and ours 3.54722; it computes in f32, where we round factors to bf16.

There is one weights file at any size. transformers itself shards only above 50 GB.

No step or job id is written into the files, so export, import, export gives the same bytes.

## Import checks what was read

A job is bound to the digest of its initial weights. If each host hashed the folder, a start on
1,000 hosts would read the model 1,000 times, and the files could still change between hashing and
loading. So the digest is a sum of the tensors' hashes: each host hashes what it loads, and one
all-reduce of four words checks the whole. It also stays the same when transformers saves the model
again in other shards. The price is that a mismatch does not say which host's copy is wrong.

`init.job` exports that step into the data set's folder and becomes an `init.path`. Reading the old
job's pieces directly would have tied the new job to the old one's deletion and repair, and made a
second way to start. The price is that the folder must be writable and shared.

**What failed.** transformers drops the top-level `partial_rotary_factor` when it saves, so our own
export, once resaved, was refused. Only the copy under `rope_parameters` is checked now.

## Packaging

maturin was the plan. It builds a program or an extension module, and we found no setting that puts
both in one wheel. Running the program from inside the extension would start a Python interpreter for
every host. setuptools-rust builds both from `pyproject.toml` with no code of ours. The extension is
behind a cargo feature, so `cargo build` and `cargo test` need no Python.

The package drives the program with `--json`, and has no HTTP client of its own: retries, TLS and
reading a stopped cluster are written once.
