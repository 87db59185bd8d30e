# N140: the header of a weights file could take 6 GB of a server's memory

**How it showed.** In an attack on the fix of N40. One estimate named a model folder whose `model.safetensors` had a header of 98 MB of nested lists, and the server grew to 6,029 MiB.
A header with one very long shape took it to 2,587 MiB. A user may run four such requests at once.

**Cause.** N40 bounded the folder's JSON files, and not the headers. The library first builds a tree of the whole header. Each file of a folder had a limit of its own.

**Fix.** A header is parsed one tensor at a time, and a tensor's entry may have 1 KiB. All headers of a folder together may have 100 MB, and the punctuation of about a million tensors.

**Test.** `a_header_that_would_take_far_more_memory_than_its_text_is_refused`. The four headers of the attack are now refused, with the server at 300 MiB at most.

**Cost.** A folder with more tensors than that is refused. A header's `__metadata__`, which nothing reads, is no longer checked.
