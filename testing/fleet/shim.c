// Loaded into each node and command, to give it a wrong clock and a disk that cannot be read.
// The recorder changes the file that $SHIM_STATE names, and a running program sees that at once.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

#define BLOCK 4096

static volatile struct { long clock_offset_s, is_glitching, bad_inode, bad_offset, failed_reads; } *state;

__attribute__((constructor)) static void begin(void) {
    int file = open(getenv("SHIM_STATE"), O_RDWR);
    state = mmap(0, sizeof *state, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    close(file);
}

int clock_gettime(clockid_t id, struct timespec *time) {
    static int (*real)(clockid_t, struct timespec *);
    if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
    int result = real(id, time);
    if (state && id == CLOCK_REALTIME) time->tv_sec += state->clock_offset_s;
    return result;
}

static int is_data(int fd) {
    char link[64], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/node/data/");
}

// An `at` of -1 stands for the file's own position.
static int meets_bad_sector(int fd, size_t length, off64_t at) {
    struct stat about;
    if (!state || !state->bad_inode || fstat(fd, &about) || about.st_ino != state->bad_inode || !is_data(fd)) return 0;
    if (at < 0) at = lseek(fd, 0, SEEK_CUR);
    return state->bad_offset < about.st_size && at < state->bad_offset + BLOCK && state->bad_offset < at + length;
}

static int is_unreadable(int fd, size_t length, off64_t at) {
    return (state && state->is_glitching && is_data(fd)) || meets_bad_sector(fd, length, at);
}

static ssize_t fail(void) {
    state->failed_reads++;
    errno = EIO;
    return -1;
}

ssize_t read(int fd, void *to, size_t length) {
    return is_unreadable(fd, length, -1) ? fail() : syscall(SYS_read, fd, to, length);
}

ssize_t pread64(int fd, void *to, size_t length, off64_t at) {
    return is_unreadable(fd, length, at) ? fail() : syscall(SYS_pread64, fd, to, length, at);
}

// Writing a whole sector mends it. To write a part of one, Linux must first read it.
ssize_t pwrite64(int fd, const void *from, size_t length, off64_t at) {
    if (meets_bad_sector(fd, length, at)) {
        if (at > state->bad_offset || at + length < state->bad_offset + BLOCK) return fail();
        state->bad_inode = 0;
    }
    return syscall(SYS_pwrite64, fd, from, length, at);
}
