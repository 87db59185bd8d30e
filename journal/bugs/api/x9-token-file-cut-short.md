# X9: a token file that was cut short during a submission killed the server

**How it showed.** A user truncated a token file while the leader checked it, and the leader died.

**Cause.** The check hashed a memory map of the file, and touching a page beyond the end of a file raises SIGBUS. Hosts read the checksums through a map too.

**Fix.** The data crate maps nothing. It reads tokens and checksums into buffers, and a short read is an error that names the file.

**Test.** `a_token_file_that_is_cut_short_during_its_check_is_an_error_and_kills_nothing`.

**Cost.** One more system call for each page of 4 KiB that a host reads, and a copy of 16 MiB at a time during a check. Neither was measured.
