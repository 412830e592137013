// Follows the descriptors that were opened for writing, to see their first writes, to flush logs,
// and to find those that a task leaves open.
#include "internal.h"

#include <sys/mman.h>
#include <sys/uio.h>

// Linux's default limit. Only the pages that are used take any memory.
enum { DESCRIPTORS_MAX = 1 << 20, PAGE_LENGTH = 256 };

static struct descriptor *pages[DESCRIPTORS_MAX / PAGE_LENGTH];
// No descriptor from this one on has ever been tracked.
static int tracked_end;
static uint64_t openings;

static struct descriptor *find(int file) {
    if (file < 0 || file >= tracked_end || !pages[file / PAGE_LENGTH]) return NULL;
    struct descriptor *it = &pages[file / PAGE_LENGTH][file % PAGE_LENGTH];
    return it->state == UNTRACKED ? NULL : it;
}

static struct descriptor *make_entry(int file) {
    struct descriptor **page = &pages[file / PAGE_LENGTH], *none = NULL;
    if (!*page) {
        size_t bytes = PAGE_LENGTH * sizeof **page;
        void *fresh = (void *)syscall(SYS_mmap, NULL, bytes, PROT_READ | PROT_WRITE,
                                      MAP_PRIVATE | MAP_ANONYMOUS, -1, 0L);
        if (fresh == MAP_FAILED) abort();
        if (!__atomic_compare_exchange_n(page, &none, fresh, false, __ATOMIC_SEQ_CST,
                                         __ATOMIC_SEQ_CST))
            munmap(fresh, bytes);
    }
    int end = tracked_end;
    while (end <= file && !__atomic_compare_exchange_n(&tracked_end, &end, file + 1, false,
                                                       __ATOMIC_SEQ_CST, __ATOMIC_SEQ_CST)) {}
    return &(*page)[file % PAGE_LENGTH];
}

static void forget(int file) {
    struct descriptor *it = find(file);
    if (it && !is_borrowing_memory()) it->state = UNTRACKED;
}

struct descriptor *track(int file, enum state state) {
    struct stat status;
    forget(file);
    if (state == UNTRACKED || file < 0 || file >= DESCRIPTORS_MAX || is_borrowing_memory() ||
        syscall(SYS_fstat, file, &status) || !S_ISREG(status.st_mode))
        return NULL;
    struct descriptor *it = make_entry(file);
    *it = (struct descriptor){.owner = current_owner(),
                              .opening = __atomic_add_fetch(&openings, 1, __ATOMIC_RELAXED),
                              .device = status.st_dev,
                              .inode = status.st_ino,
                              .first_length = status.st_size};
    __atomic_store_n(&it->state, state, __ATOMIC_RELEASE);
    return it;
}

// Whether the descriptor still leads to its file, and that still has a name.
static bool is_current(int file, const struct descriptor *it) {
    struct stat status;
    return !syscall(SYS_fstat, file, &status) && status.st_dev == it->device &&
           status.st_ino == it->inode && status.st_nlink;
}

// Makes a descriptor lead to the same place in another file.
static bool reopen(int file, const char *path) {
    long other = syscall(SYS_openat, AT_FDCWD, path, syscall(SYS_fcntl, file, F_GETFL) | O_CLOEXEC);
    if (other < 0) return false;
    syscall(SYS_lseek, other, syscall(SYS_lseek, file, 0L, SEEK_CUR), SEEK_SET);
    syscall(SYS_dup3, other, file, O_CLOEXEC);
    syscall(SYS_close, other);
    return true;
}

__attribute__((noinline)) static bool note_update(int file, struct descriptor *it) {
    struct path own, room;
    const char *path = own.text;
    if (!observer_address() || !is_current(file, it) || !path_of_descriptor(file, &own)) return true;
    if (!note(UPDATE, AT_FDCWD, &path, &room)) return false;
    if (path != own.text && !reopen(file, path)) return false;
    track(file, WRITTEN);
    return true;
}

static bool may_write(int file) {
    struct descriptor *it = find(file);
    return !it || it->state != UNWRITTEN || note_update(file, it);
}

// Even a log is updated if its length is set.
static bool may_resize(int file) {
    struct descriptor *it = find(file);
    return !it || it->state == WRITTEN || note_update(file, it);
}

#define WRITER(type, name, check, arguments, ...) \
    REPLACE(type, name, __VA_ARGS__) { return check(file) ? ORIGINAL(name) arguments : -1; }

WRITER(ssize_t, write, may_write, (file, data, length), int file, const void *data, size_t length)
WRITER(ssize_t, writev, may_write, (file, parts, count), int file, const void *parts, int count)
WRITER(ssize_t, copy_file_range, may_write, (from, start, file, at, length, flags), int from,
       off_t *start, int file, off_t *at, size_t length, unsigned flags)
WRITER(ssize_t, splice, may_write, (from, start, file, at, length, flags), int from, off_t *start,
       int file, off_t *at, size_t length, unsigned flags)

// A Fortran unit that goes back is no log after all.
static void note_seek(int file, off_t offset, int origin) {
    struct descriptor *it = find(file);
    if (!it || !it->is_fortran_log || (origin != SEEK_SET && offset >= 0)) return;
    off_t now = syscall(SYS_lseek, file, 0L, SEEK_CUR);
    if (offset >= now && offset >= it->first_length) return;
    syscall(SYS_fcntl, file, F_SETFL, syscall(SYS_fcntl, file, F_GETFL) & ~O_APPEND);
    it->is_fortran_log = false;
    it->state = UNWRITTEN;
}

__attribute__((noinline)) static bool may_map(int file) {
    struct path path;
    if (!may_resize(file)) return false;
    if (path_of_descriptor(file, &path)) tell(MAPPED, path.text);
    return true;
}

// Allocators call `mmap`, and finding the original may allocate, so that is done only at the start.
static void *(*original_mmap)(void *, size_t, int, int, int, off_t);

__attribute__((constructor)) static void find_mmap(void) { original_mmap = find_original("mmap"); }

static void *map(void *start, size_t length, int access, int flags, int file, off_t offset) {
    if (flags & MAP_SHARED && access & PROT_WRITE && find(file) && !may_map(file)) return MAP_FAILED;
    if (original_mmap) return original_mmap(start, length, access, flags, file, offset);
    return (void *)syscall(SYS_mmap, start, length, access, flags, file, offset);
}

static int track_duplicate(int file, int duplicate) {
    struct descriptor *it = find(file);
    if (duplicate != file) track(duplicate, it ? it->state : UNTRACKED);
    return duplicate;
}

static int control(int (*original)(int, int, ...), int file, int command, void *argument) {
    if (command != F_DUPFD && command != F_DUPFD_CLOEXEC) return original(file, command, argument);
    return may_write(file) ? track_duplicate(file, original(file, command, argument)) : -1;
}

#define WITH_OFFSETS(suffix)                                                                       \
    WRITER(ssize_t, pwrite##suffix, may_write, (file, data, length, at), int file,                 \
           const void *data, size_t length, off_t at)                                              \
    WRITER(ssize_t, pwritev##suffix, may_write, (file, parts, count, at), int file,                \
           const void *parts, int count, off_t at)                                                 \
    WRITER(ssize_t, pwritev##suffix##v2, may_write, (file, parts, count, at, flags), int file,     \
           const void *parts, int count, off_t at, int flags)                                      \
    WRITER(ssize_t, sendfile##suffix, may_write, (file, from, start, length), int file, int from,  \
           off_t *start, size_t length)                                                            \
    WRITER(int, ftruncate##suffix, may_resize, (file, length), int file, off_t length)             \
    WRITER(int, fallocate##suffix, may_resize, (file, mode, at, length), int file, int mode,       \
           off_t at, off_t length)                                                                 \
    REPLACE(int, posix_fallocate##suffix, int file, off_t at, off_t length) {                      \
        return may_resize(file) ? ORIGINAL(posix_fallocate##suffix)(file, at, length) : errno;     \
    }                                                                                              \
    REPLACE(off_t, lseek##suffix, int file, off_t offset, int origin) {                            \
        note_seek(file, offset, origin);                                                           \
        return ORIGINAL(lseek##suffix)(file, offset, origin);                                      \
    }                                                                                              \
    REPLACE(void *, mmap##suffix, void *start, size_t length, int access, int flags, int file,     \
            off_t offset) {                                                                        \
        return map(start, length, access, flags, file, offset);                                    \
    }                                                                                              \
    REPLACE(int, fcntl##suffix, int file, int command, ...) {                                      \
        va_list rest;                                                                              \
        va_start(rest, command);                                                                   \
        void *argument = va_arg(rest, void *);                                                     \
        va_end(rest);                                                                              \
        return control(ORIGINAL(fcntl##suffix), file, command, argument);                          \
    }
WITH_OFFSETS()
WITH_OFFSETS(64)

REPLACE(int, dup, int file) {
    return may_write(file) ? track_duplicate(file, ORIGINAL(dup)(file)) : -1;
}

REPLACE(int, dup2, int file, int other) {
    return may_write(file) ? track_duplicate(file, ORIGINAL(dup2)(file, other)) : -1;
}

REPLACE(int, dup3, int file, int other, int flags) {
    return may_write(file) ? track_duplicate(file, ORIGINAL(dup3)(file, other, flags)) : -1;
}

REPLACE(FILE *, fdopen, int file, const char *mode) {
    if (strpbrk(mode, "wa+") && !may_write(file)) return NULL;
    FILE *stream = ORIGINAL(fdopen)(file, mode);
    struct descriptor *it = find(file);
    if (it) it->stream = stream;
    return stream;
}

REPLACE(int, close, int file) {
    forget(file);
    return ORIGINAL(close)(file);
}

REPLACE(int, fclose, FILE *stream) {
    int saved = errno;
    forget(fileno(stream));
    errno = saved;
    return ORIGINAL(fclose)(stream);
}

// The entry of a descriptor that belongs to this thread's owner, and has been opened for writing.
static struct descriptor *find_held(int file) {
    struct descriptor *it = find(file);
    bool is_own = it && it->state != UNWRITTEN && it->owner == current_owner();
    return is_own && is_current(file, it) ? it : NULL;
}

// Returns whether the log is new, or has been added to since the last time.
static bool flush_log(int file, struct descriptor *it) {
    if (it->stream) fflush(it->stream);
    if (it->flush_units) it->flush_units(NULL);
    off_t offset = syscall(SYS_lseek, file, 0L, SEEK_CUR);
    bool is_news = !it->is_reported || offset != it->reported_offset;
    it->is_reported = true;
    it->reported_offset = offset;
    return is_news;
}

// The functions below are described in `../src/library.rs`.

EXPORT void stencil_paths_report_open_files(void) {
    for (int file = 0; file < tracked_end; file++) {
        struct descriptor *it = find_held(file);
        struct path path;
        if (it && (it->state != LOG || flush_log(file, it)) && path_of_descriptor(file, &path))
            tell(it->state == LOG ? HELD_LOG : HELD, path.text);
    }
}

EXPORT uint64_t stencil_paths_newest_log(void) {
    uint64_t newest = 0;
    for (int file = 0; file < tracked_end; file++) {
        struct descriptor *it = find(file);
        if (it && it->state == LOG && it->opening > newest) newest = it->opening;
    }
    return newest;
}
