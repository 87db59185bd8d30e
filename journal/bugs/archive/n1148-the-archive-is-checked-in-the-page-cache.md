# N1148: an archive in a folder was checked through the page cache

**How it showed.** An independent tester zeroed 4 KiB of an archived shard on a loop device. `archive` found nothing, and `delete` freed the last good copies. After a remount, `restore` called the shard damaged.

**Cause.** It is that of [D12](../saving/d12-page-cache.md), which was fixed for hosts only. A job is usually deleted while its archived files are still cached.

**Fix.** A check first drops the file's cached pages, with `posix_fadvise`.

**Test.** `a_check_of_the_archive_reads_the_device_and_not_the_page_cache`, which counts the server's reads, since damaging a device takes root.

**Cost.** `archive` and `delete` always read the job's archive from the device. The cache of a file server is beyond their reach.
