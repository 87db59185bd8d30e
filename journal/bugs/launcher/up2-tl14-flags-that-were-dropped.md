# UP2, TL14. Naming one flag dropped another

**Found by** independent testers of upgrades and of the operator's tools, which were models.

**How it showed.** A new certificate dropped `--tls-ca`, and left a running pool stopped. Naming `--store` again dropped etcd's certificates.

**Cause.** These flags were remembered only in groups.

**Fix.** Each is kept by itself, and `--no-tls-ca` drops the authority. A running pool that does not start with new flags is started with its earlier ones.

**Test.** Three tests in `crates/cli/tests/end_to_end/changed_flags.rs`.

**Cost.** A change from a private authority to a public one needs the new flag.
