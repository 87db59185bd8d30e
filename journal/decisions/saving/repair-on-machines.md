# Repair on separate machines

## The question

On one machine all hosts share a disk and a loopback link, and hold tens of megabytes each. That cannot show whether
repair gets ahead of training's traffic on a real link, with gigabytes for each host. So: does ocean-16, on 16 machines of 8 cores,
survive the loss of a disk every 60 s for six minutes, have its copies back within 20 s and its experts within 30 s each time, and go on
saving steps with a clean run's digests? The job does not fit on fewer than 13 such machines, and `14289529` lost it on 16.

## The run

`b2d7c3af` ran on 16 shared VMs of 8 cores and 32 GB, with a seventeenth for the server. Their network is a tunnel that uses their own cores.
The job was `bench/ocean.toml` with `min_hosts = 13` and otherwise default keys, so its traffic was encrypted. From step 4 on, one host
was killed every 60 s and its folder removed. An empty host with a new name joined 20 s later. This is one run.

| Loss | Copied | The newest step was safe after | All copies were back after | Every expert served after | Saved before the next loss |
|---|---|---|---|---|---|
| 1 | 6.3 GiB | 5.8 s | 7.7 s | 18 s | Step 5 |
| 2 | 7.2 GiB | 5.8 s | 7.9 s | 18 s | None |
| 3 | 7.5 GiB | 7.2 s | 8.6 s | 24 s | None |
| 4 | 8.1 GiB | 6.9 s | 9.4 s | 26 s | None |
| 5 | 8.7 GiB | 8.9 s | 10.7 s | 25 s | Step 6 |
| 6 | 9.2 GiB | 14.3 s | 15.9 s | 26 s | Step 7 |

All seven digests equal those of a clean run of `14289529` on the same machines. That version had lost the job at the third loss.

## What else it showed

- **Our build computed far too slowly.** A clean step took 31 s, against 22 to 25 s for `14289529`, and its dense layers 15 s against 9 s.
  The cause was [the new release profile](../project/build-time.md#what-went-wrong). So a recovery and one step barely fitted into 60 s, and three times they did not.
  The run was not repeated after that fix.
- **The log dated the wait for experts from the first loss since a saved step,** and so reported 84, 146 and 205 s for losses 3 to 5.
  The table has the differences of the log's times instead. `27bd733e` fixed that.
- **Each repair had more to copy.** The hosts that stay collect copies while losses outrun saves: the lost folders held 6.9 GB at first, and up to 10.5 GB.
  A longer run could pass 20 s.
- **Taking in the new host gained nothing.** It restarted the job after steps 5 and 6, seconds before the next loss. A join that costs no restart would end that.
