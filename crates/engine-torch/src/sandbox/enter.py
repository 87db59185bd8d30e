"""The first program of a job's process. It gives up what bubblewrap cannot, and then becomes the job's interpreter.

It runs with `-I -S`, so nothing of the job is imported before it has finished.
"""

import ctypes
import os
import resource
import signal
import sys

PR_SET_PDEATHSIG = 1

user, parent, descriptors, tasks = map(int, sys.argv[1:5])
for descriptor in map(int, os.listdir("/proc/self/fd")):
    if descriptor >= descriptors:
        os.closerange(descriptor, descriptor + 1)
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
if user:
    os.setgroups([])
    os.setgid(user)
    os.setuid(user)
if parent:
    with open("/proc/self/oom_score_adj", "w") as score:
        # If the machine runs out of memory, the kernel kills the job before it kills a host.
        score.write("1000")
    # There is no bubblewrap to do this. The second check covers a parent that has died already.
    ctypes.CDLL(None).prctl(PR_SET_PDEATHSIG, signal.SIGKILL)
    if os.getppid() != parent:
        sys.exit(1)
else:
    hard = resource.getrlimit(resource.RLIMIT_NPROC)[1]
    tasks = tasks if hard == resource.RLIM_INFINITY else min(tasks, hard)
    resource.setrlimit(resource.RLIMIT_NPROC, (tasks, tasks))
os.execv(sys.argv[5], sys.argv[5:])
