# N1041: one hung scan kept a host from ever listing its files

**How it showed.** An independent tester made one read of a host's folder hang. The disk answered every later call, but the host never listed its files again, and a pool of two trained nothing.

**Cause.** The fix of [N943](n943-listings-that-pile-up.md) runs one scan at a time, and the next waited for it without a limit.

**Fix.** The next scan begins once the running one has found no file for 5 s. A scan that is only slow is still waited for, so those do not pile up.

**Test.** `a_scan_that_hangs_does_not_hold_up_all_later_ones`.

**Cost.** The listing after a hung one waits 5 to 10 s.
