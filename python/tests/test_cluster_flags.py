"""A `Cluster` changes only what it names."""

import trimtab


def test_a_block_that_names_no_spot_hosts_keeps_those_of_the_pool(tmp_path):
    for keys, trains in [({"spot": 1}, True), ({}, True), ({"spot": 0}, False)]:
        with trimtab.Cluster(tmp_path / "pool", hosts=1, data_roots=[tmp_path], **keys) as pool:
            assert list(pool.hosts().index) == ["h0", "p0"]
            assert ("--storage-only" not in (tmp_path / "pool/cluster.json").read_text()) == trains
