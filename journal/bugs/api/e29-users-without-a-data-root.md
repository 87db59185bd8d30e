# E29. Without a data root, a user read an administrator's private weights

**Found by** the project's own notes, and shown by an independent tester of suspected bugs, a model.

**How it showed.** A user who might not export a job got its weights through `init.path`, from a folder of mode 700.

**Cause.** A server on loopback let every user name any folder if it had no root.

**Fix.** Without a root, only administrators may submit, estimate or fork.

**Test.** `without_a_data_root_only_an_administrator_names_folders`. Tests in which such users submit now give their pools a root.

**Cost.** A local pool with users needs `--data-root`. Two remarks of E29 stand: a package that was installed with `pip install -e` is readable in the sandbox, and nothing refuses an archive under a root.
