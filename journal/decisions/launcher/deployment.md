# A wheel, an image and a chart

**Problem.** `pip install .` compiled Rust for seven minutes on three busy cores, and there was no way to run a pool on Kubernetes.

## The wheel

A wheel that is linked on a current distribution needs that distribution's glibc.

| Option | Why not |
|---|---|
| Build in a manylinux container | It needs a container runtime and a registry, also inside the image's own build. |
| Link statically with musl | The extension module must use the interpreter's C library. |
| **Link with Zig against glibc 2.28** | Chosen. Zig comes from PyPI, and auditwheel checks the result. |

The script worked on the first machine and failed inside the image's build: Zig opens all 1,522 objects of the program at once, and buildah allows 1,024 files. The
script now raises its limit as far as it may, and the Dockerfile names the flag for builders whose hard limit is that low. The wheel has 23 MB, and the image 644 MB.

Building it compiles everything again in the release profile, so it is not part of `./test.sh`.

## StatefulSets, and no operator

JobSet and Kubeflow's trainer restart a whole job when one pod fails, and an operator would add a second scheduler. A pool already queues jobs, keeps checkpoints on its
hosts' disks and recovers by itself. It needs only stable names and volumes, which StatefulSets give.

- Hosts advertise their pod's address and not its name, since cluster DNS may return a restarted pod's old address for a while.
- Servers are not told how many hosts to expect, since scaling would then restart them.
- The data cache is on the host's volume, so a restarted pod does not depend on S3.
- A host is ready as soon as it listens. A probe that waited for lost copies to be made again would let the disruption budget protect local disks too. It would also block
  every eviction while any job is short of copies, so draining is left to the operator.

## Testing without a cluster

Debian and PyPI have no kubelet or API server as a program. An API server can be built from Debian's source package of version 1.20, but it is older than the chart's
`policy/v1`, and it runs no containers. What can be wrong in a chart like this is mostly inside the containers: a flag, a path, a name that the certificate lacks, or a
write to a read-only root. So a stand-in for the kubelet runs the rendered containers in namespaces, and schemas check the rest.
[The guide](../../../docs/operations/deployment.md#what-has-been-tested) lists what that leaves untested.

## Installing outside the checkout

At `f7a5d82d`, `pip install git+file://...` and a wheel from `pip wheel` each went into a new environment, in the dev profile, with torch and transformers borrowed from another.
Both ran every block of the tutorial once the sources were gone, and ended with the digest `1680f7788664e61b`.

- **The wheel at first failed to build,** since it shared a target folder with the other. `engine-torch`'s build script had listed its Python files by the first checkout's absolute path. The list now names no checkout.
- **A shallow local repository is no source for pip.** Its partial clone made git fetch from it again and again, for twenty minutes. A full one took seconds.
