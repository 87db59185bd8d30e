# D12: `verify` and the scrubber read the page cache, and passed a copy that was damaged on the disk

**How it showed.** 4 KiB of a shard were zeroed in the image under an ext4 file system. Neither found a problem until that file's cache was dropped.

**Cause.** `BlobStore::check` read through the page cache, and the scrubber's own reads kept the files there.

**Fix.** A check first drops the file's cached pages, with `posix_fadvise`. A move of a copy relies on the same check.

**Test.** `a_check_finds_damage_that_the_page_cache_hides` fails without the fix. It imitates the cache, since damaging a device takes root.
The case that first showed it holds on a loop device.

**Cost.** `verify` and the scrubber now always read the device, the scrubber at up to 12 MB/s as before.
