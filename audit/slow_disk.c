// Preloaded into a host, this makes its disk slow while a control file exists.
//
// $SLOW_DISK names a folder. Its file `sync_ms` delays every sync, and its file `reads_hang` holds up every attempt to open
// a checkpoint file for reading. Its file `data_hangs` does that to token files. A tmpfs has no device that the kernel could slow.

#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

// The number in a control file, or 0 if there is none.
static int setting(const char *name) {
    char path[PATH_MAX];
    int value = 0;
    snprintf(path, sizeof path, "%s/%s", getenv("SLOW_DISK") ?: "/nonexistent", name);
    FILE *file = fopen(path, "r");
    if (file) {
        if (fscanf(file, "%d", &value) != 1) value = 0;
        fclose(file);
    }
    return value;
}

static int sync_slowly(const char *call, int descriptor) {
    for (int waited_ms = 0; waited_ms < setting("sync_ms"); waited_ms += 50) usleep(50000);
    return ((int (*)(int))dlsym(RTLD_NEXT, call))(descriptor);
}

int fsync(int descriptor) { return sync_slowly("fsync", descriptor); }
int fdatasync(int descriptor) { return sync_slowly("fdatasync", descriptor); }

int open64(const char *path, int flags, ...) {
    va_list rest;
    va_start(rest, flags);
    mode_t mode = va_arg(rest, mode_t);
    va_end(rest);
    // A file that is being written is opened for reading too, to sync it.
    int is_checkpoint = strstr(path, "/host/") || strstr(path, "/hosts/");
    int is_read = (flags & O_ACCMODE) == O_RDONLY && is_checkpoint && !strstr(path, ".partial");
    while (is_read && strchr(strrchr(path, '/'), '.') && setting("reads_hang")) usleep(50000);
    while (strstr(path, ".tokens") && setting("data_hangs")) usleep(50000);
    return ((int (*)(const char *, int, ...))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
}
