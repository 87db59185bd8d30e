# Repair on separate machines

## The question

On one machine all hosts share a disk and a loopback link, and hold tens of megabytes each. That cannot show whether
repair gets ahead of training's traffic on a real link, with gigabytes for each host. So: does ocean-16, on 16 machines of 8 cores,
survive the loss of a disk every 60 s for six minutes, have its copies back within 20 s and its experts within 30 s each time, and go on
saving steps with a clean run's digests? The job does not fit on fewer than 13 such machines, and `14289529` lost it on 16.
