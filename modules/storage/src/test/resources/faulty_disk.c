// A preloaded library that fails writes and fsyncs below DISK_ROOT, and models the page cache. FaultyDisk.java controls it.
//
// DISK_STATE/fault         "ENOSPC|EIO|short PATTERN": fails the first operation of each kind that matches the glob PATTERN
// DISK_STATE/failed/KIND   exists once an operation of that kind has failed; see describe_operation
// DISK_STATE/files/N       a link to the file with inode N, whose content stands for the page cache
// DISK_STATE/files/N.disk  what a power loss leaves of that file
// DISK_STATE/files/N.dirty the ranges that the next fsync writes. A failed fsync discards them, as Linux does.
#define _GNU_SOURCE
#include <ctype.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <fnmatch.h>
#include <limits.h>
#include <pthread.h>
#include <stdbool.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

enum fault { NO_FAULT, NO_SPACE, IO_ERROR, SHORT_WRITE };

struct file {
  const char *name;  // Relative to DISK_ROOT.
  char path[PATH_MAX];
  char state_prefix[PATH_MAX];
  struct stat status;
};

static pthread_mutex_t mutex = PTHREAD_MUTEX_INITIALIZER;

// After a short write, the write of the remainder fails.
static ino_t full_inode;

static bool find_file(int descriptor, struct file *file) {
  char link[32];
  const char *root = getenv("DISK_ROOT");
  snprintf(link, sizeof link, "/proc/self/fd/%d", descriptor);
  ssize_t length = readlink(link, file->path, sizeof file->path - 1);
  file->path[length < 0 ? 0 : length] = '\0';
  if (strncmp(file->path, root, strlen(root)) != 0 || fstat(descriptor, &file->status) != 0) return false;
  file->name = file->path + strlen(root);
  snprintf(file->state_prefix, PATH_MAX, "%s/files/%lu", getenv("DISK_STATE"), file->status.st_ino);
  // The link also keeps the inode number from being reused.
  linkat(AT_FDCWD, link, AT_FDCWD, file->state_prefix, AT_SYMLINK_FOLLOW);
  return true;
}

static int open_state(const struct file *file, const char *suffix, int flags) {
  char path[PATH_MAX + 8];
  snprintf(path, sizeof path, "%s%s", file->state_prefix, suffix);
  return open(path, flags | O_CLOEXEC, 0600);
}

// Returns the operation and the path with ':' for '/' and 'N' for each number, such as "sync,bookie:journal:current:N.txn".
static void describe_operation(const char *operation, const char *name, char *kind) {
  kind += sprintf(kind, "%s,", operation);
  while (*name != '\0') {
    size_t length = strspn(name, "0123456789abcdef");
    if (length > 0 && !isalpha(kind[-1]) && !isalpha(name[length])) {
      *kind++ = 'N';
      name += length;
    } else {
      *kind++ = *name == '/' ? ':' : *name;
      name++;
    }
  }
  *kind = '\0';
}

static enum fault take_fault(const char *operation, const char *name) {
  char path[2 * PATH_MAX], kind[PATH_MAX], result[8], pattern[256];
  snprintf(path, sizeof path, "%s/fault", getenv("DISK_STATE"));
  FILE *input = fopen(path, "re");
  if (input == NULL) return NO_FAULT;
  bool is_set = fscanf(input, "%7s %255s", result, pattern) == 2;
  fclose(input);
  describe_operation(operation, name, kind);
  snprintf(path, sizeof path, "%s/failed/%s", getenv("DISK_STATE"), kind);
  if (!is_set || fnmatch(pattern, kind, 0) != 0 || mknod(path, S_IFREG | 0600, 0) != 0) return NO_FAULT;
  return strcmp(result, "EIO") == 0 ? IO_ERROR : strcmp(result, "ENOSPC") == 0 ? NO_SPACE : SHORT_WRITE;
}

static void copy_range(int source, int target, off_t offset, off_t size) {
  char *buffer = malloc(size);
  ssize_t read_size = pread(source, buffer, size, offset);
  if (read_size > 0) syscall(SYS_pwrite64, target, buffer, read_size, offset);
  free(buffer);
}

// A negative offset selects the descriptor's position.
static ssize_t write_file(int descriptor, const void *data, size_t size, off_t offset) {
  struct file file;
  long call = offset < 0 ? SYS_write : SYS_pwrite64;
  if (!find_file(descriptor, &file)) return syscall(call, descriptor, data, size, offset);
  pthread_mutex_lock(&mutex);
  enum fault fault = size == 0 ? NO_FAULT : take_fault("write", file.name);
  // Linux shortens no write of a few bytes at a fixed offset, such as a field of a header, so that fails whole.
  if (full_inode == file.status.st_ino || (fault == SHORT_WRITE && (size == 1 || (offset >= 0 && size < 512)))) {
    full_inode = 0;
    fault = NO_SPACE;
  } else if (fault == SHORT_WRITE) {
    full_inode = file.status.st_ino;
    size /= 2;
  }
  bool fails = fault == NO_SPACE || fault == IO_ERROR;
  ssize_t result = fails ? -1 : syscall(call, descriptor, data, size, offset);
  int error = !fails ? errno : fault == IO_ERROR ? EIO : ENOSPC;
  if (result > 0) {
    off_t range[2] = {offset < 0 ? lseek(descriptor, 0, SEEK_CUR) - result : offset, result};
    int dirty = open_state(&file, ".dirty", O_WRONLY | O_CREAT | O_APPEND);
    syscall(SYS_write, dirty, range, sizeof range);
    close(dirty);
  }
  pthread_mutex_unlock(&mutex);
  errno = error;
  return result;
}

static int sync_file(int descriptor) {
  struct file file;
  if (!find_file(descriptor, &file)) return syscall(SYS_fsync, descriptor);
  pthread_mutex_lock(&mutex);
  bool is_directory = S_ISDIR(file.status.st_mode);
  // A start syncs every file in one loop.
  bool is_old = (fcntl(descriptor, F_GETFL) & O_ACCMODE) == O_RDONLY && fnmatch("*.tmp", file.name, 0) != 0;
  enum fault fault = take_fault("sync", is_directory ? "directory" : is_old ? "old-file" : file.name);
  if (!is_directory) {
    int cache = open_state(&file, "", O_RDONLY), disk = open_state(&file, ".disk", O_WRONLY | O_CREAT);
    int dirty = open_state(&file, ".dirty", O_RDWR | O_CREAT);
    for (off_t range[2]; fault == NO_FAULT && read(dirty, range, sizeof range) == sizeof range;) {
      copy_range(cache, disk, range[0], range[1]);
    }
    if (fault == NO_FAULT) ftruncate(disk, lseek(cache, 0, SEEK_END));
    ftruncate(dirty, 0);
    close(cache), close(disk), close(dirty);
  }
  pthread_mutex_unlock(&mutex);
  errno = fault == IO_ERROR ? EIO : ENOSPC;
  return fault == NO_FAULT ? 0 : -1;
}

// Dropping the pages of a file without dirty ranges exposes the disk's content.
static int advise_file(int descriptor, off_t offset, off_t size, int advice) {
  struct file file;
  if (advice != POSIX_FADV_DONTNEED || offset != 0 || size != 0 || !find_file(descriptor, &file)) return 0;
  pthread_mutex_lock(&mutex);
  int cache = open_state(&file, "", O_WRONLY), disk = open_state(&file, ".disk", O_RDONLY);
  int dirty = open_state(&file, ".dirty", O_RDONLY);
  if (lseek(dirty, 0, SEEK_END) == 0) copy_range(disk, cache, 0, lseek(disk, 0, SEEK_END));
  close(cache), close(disk), close(dirty);
  pthread_mutex_unlock(&mutex);
  return 0;
}

ssize_t write(int descriptor, const void *data, size_t size) { return write_file(descriptor, data, size, -1); }
ssize_t pwrite(int descriptor, const void *data, size_t size, off_t offset) { return write_file(descriptor, data, size, offset); }
ssize_t pwrite64(int descriptor, const void *data, size_t size, off_t offset) { return write_file(descriptor, data, size, offset); }
int fsync(int descriptor) { return sync_file(descriptor); }
int fdatasync(int descriptor) { return sync_file(descriptor); }

// Java's foreign linker looks in the C library itself, which a preloaded function does not precede.
void *dlsym(void *library, const char *name) {
  void *(*find_symbol)(void *, const char *) = dlvsym(RTLD_NEXT, "dlsym", "GLIBC_2.34");
  return strcmp(name, "posix_fadvise") == 0 ? advise_file : find_symbol(library, name);
}
