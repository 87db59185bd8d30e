// Preloaded into a host, this stands for a disk that takes a burst of ten syncs, earns 1.5 more a second, and beyond that
// needs 0.4 s for each. It is slow only while the file $TIRING_DISK exists, and never really syncs.

#include <stdlib.h>
#include <time.h>
#include <unistd.h>

static double level, last;

static int delay(void) {
    struct timespec time;
    clock_gettime(CLOCK_MONOTONIC, &time);
    double now = time.tv_sec + time.tv_nsec * 1e-9;
    level -= (now - last) * 1.5;
    last = now;
    if (level < 0) level = 0;
    if (level < 12) level += 1;
    if (level > 10 && !access(getenv("TIRING_DISK"), F_OK)) usleep(400000);
    return 0;
}

int fsync(int descriptor) { return delay(); }
int fdatasync(int descriptor) { return delay(); }
