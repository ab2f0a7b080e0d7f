// An LD_PRELOAD library that injects clock and disk faults. HostFaults.java controls it.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

// The layout of the control file. The field order is that of HostFaults.Parameter.
struct parameters {
  int64_t clock_offset_seconds;
  int64_t sync_delay_millis;
  int64_t disk_full;
  int64_t delayed_sync_count;
};

static struct parameters no_faults;
static volatile struct parameters *parameters = &no_faults;
static const char *data_directory;

__attribute__((constructor)) static void map_control_file(void) {
  data_directory = getenv("LISTGUARD_FAULT_DATA_DIRECTORY");
  int fd = open(getenv("LISTGUARD_FAULT_CONTROL_FILE"), O_RDWR);
  void *mapping = mmap(NULL, sizeof *parameters, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (mapping == MAP_FAILED) {
    perror("Cannot map LISTGUARD_FAULT_CONTROL_FILE");
    abort();
  }
  close(fd);
  parameters = mapping;
}

static bool reject_write(int fd) {
  if (!parameters->disk_full) {
    return false;
  }
  char link[32];
  char path[PATH_MAX] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) < 0 ||
      strncmp(path, data_directory, strlen(data_directory)) != 0) {
    return false;
  }
  errno = ENOSPC;
  return true;
}

static int sync_after_delay(long syscall_number, int fd) {
  int64_t delay_millis = parameters->sync_delay_millis;
  if (delay_millis > 0) {
    __atomic_add_fetch(&parameters->delayed_sync_count, 1, __ATOMIC_RELAXED);
    usleep(delay_millis * 1000);
  }
  return syscall(syscall_number, fd);
}

// Shifts the JVM's wall clock. gettimeofday is left alone, because RocksDB passes its result to the
// kernel as an absolute timeout, and the kernel's clock does not move.
int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*next_clock_gettime)(clockid_t, struct timespec *);
  if (next_clock_gettime == NULL) {
    next_clock_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int status = next_clock_gettime(clock, time);
  if (status == 0 && clock == CLOCK_REALTIME) {
    time->tv_sec += parameters->clock_offset_seconds;
  }
  return status;
}

int fsync(int fd) { return sync_after_delay(SYS_fsync, fd); }

int fdatasync(int fd) { return sync_after_delay(SYS_fdatasync, fd); }

ssize_t write(int fd, const void *buffer, size_t count) {
  return reject_write(fd) ? -1 : syscall(SYS_write, fd, buffer, count);
}

ssize_t pwrite64(int fd, const void *buffer, size_t count, off64_t offset) {
  return reject_write(fd) ? -1 : syscall(SYS_pwrite64, fd, buffer, count, offset);
}

ssize_t pwrite(int fd, const void *buffer, size_t count, off_t offset) {
  return pwrite64(fd, buffer, count, offset);
}
