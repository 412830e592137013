// Follows the descriptors that were opened for writing, to see how they are used, to flush logs,
// and to find those that a task leaves open.
#include "internal.h"

#include <stdio_ext.h>
#include <sys/mman.h>
#include <sys/uio.h>
#include <time.h>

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
    if (!it || is_borrowing_memory()) return;
    if (it->spare) syscall(SYS_close, it->spare);
    it->state = UNTRACKED;
}

struct descriptor *track(int file, enum state state) {
    struct stat status;
    forget(file);
    if (state == UNTRACKED || file < 0 || file >= DESCRIPTORS_MAX || is_borrowing_memory() ||
        syscall(SYS_fstat, file, &status) || !S_ISREG(status.st_mode))
        return NULL;
    struct descriptor *it = make_entry(file);
    *it = (struct descriptor){.is_unread = state == UNWRITTEN,
                              .owner = current_owner(),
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

// Makes a descriptor lead to the same place in the file at `path`.
static bool reopen(int file, const struct descriptor *it, const char *path) {
    // A gate leads to the same file, and to open that again would release its locks.
    struct stat status;
    if (syscall(SYS_newfstatat, AT_FDCWD, path, &status, 0)) return false;
    if (status.st_dev == it->device && status.st_ino == it->inode) return true;
    long other = syscall(SYS_openat, AT_FDCWD, path, syscall(SYS_fcntl, file, F_GETFL) | O_CLOEXEC);
    if (other < 0) return false;
    syscall(SYS_lseek, other, syscall(SYS_lseek, file, 0L, SEEK_CUR), SEEK_SET);
    syscall(SYS_dup3, other, file, O_CLOEXEC);
    syscall(SYS_close, other);
    return true;
}

__attribute__((noinline)) static bool note_update(int file, struct descriptor *it, enum kind kind) {
    struct path own, room;
    const char *path = own.text;
    if (!observer_address() || !is_current(file, it) || !path_of_descriptor(file, &own)) return true;
    if (!note(kind, AT_FDCWD, &path, &room)) return false;
    if (path != own.text && !reopen(file, it, path)) return false;
    bool is_unread = it->is_unread && kind != EMPTY;
    track(file, WRITTEN);
    it->is_unread = is_unread;
    return true;
}

__attribute__((noinline)) static void note_read(int file, struct descriptor *it) {
    struct path own, room;
    const char *path = own.text;
    if (!observer_address() || !is_current(file, it) || !path_of_descriptor(file, &own)) return;
    it->is_unread = false;
    note(READ, AT_FDCWD, &path, &room);
}

static bool may_read(int file) {
    struct descriptor *it = find(file);
    if (it && it->is_unread) note_read(file, it);
    return true;
}

// A Fortran unit that goes back is no log after all.
static void stop_appending(int file, struct descriptor *it) {
    syscall(SYS_fcntl, file, F_SETFL, syscall(SYS_fcntl, file, F_GETFL) & ~O_APPEND);
    it->is_fortran_log = false;
    it->state = UNWRITTEN;
}

static bool may_write(int file) {
    struct descriptor *it = find(file);
    if (it && it->is_fortran_log && !it->has_written) {
        // gfortran does not seek to where it believes that a descriptor is, as after a `rewind`.
        it->has_written = true;
        if (syscall(SYS_lseek, file, 0L, SEEK_CUR) < it->first_length) stop_appending(file, it);
    }
    if (!it || it->state != UNWRITTEN) return true;
    // A sequential unit ends where it was last written, so a write at its start leaves nothing old.
    bool is_whole = it->is_sequential && !syscall(SYS_lseek, file, 0L, SEEK_CUR);
    return note_update(file, it, is_whole ? EMPTY : UPDATE);
}

// Makes a descriptor lead where `other` does, and closes that.
static void take_over(int file, int other) {
    syscall(SYS_dup3, other, file, syscall(SYS_fcntl, file, F_GETFD) & FD_CLOEXEC ? O_CLOEXEC : 0);
    syscall(SYS_close, other);
}

// Has a log's descriptor discard what it is given, or lead to the log again.
static void set_muted(int file, struct descriptor *it, bool is_muted) {
    if (is_muted && !it->spare) {
        int spare = syscall(SYS_fcntl, file, F_DUPFD_CLOEXEC, 3);
        // Another of the task's threads may have muted it meanwhile.
        if (spare < 0 || !__sync_bool_compare_and_swap(&it->spare, 0, spare))
            return (void)syscall(SYS_close, spare);
        take_over(file, syscall(SYS_openat, AT_FDCWD, "/dev/null", O_RDWR | O_APPEND | O_CLOEXEC));
    } else if (!is_muted && it->spare) {
        take_over(file, __atomic_exchange_n(&it->spare, 0, __ATOMIC_SEQ_CST));
    }
}

// A task may have been paused, and replaced meanwhile. So an answer lasts only so long.
enum { ANSWER_AGE_MAX_MS = 100 };

// Call it before a write. It mutes the log of a task that is lost, or whose lines are there already.
static void before_adding(int file) {
    struct descriptor *it = find(file);
    if (!it || it->state != LOG || it->owner != current_owner() || !is_observer_required()) return;
    int saved = errno;
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    int64_t now_ms = now.tv_sec * 1000 + now.tv_nsec / 1000000;
    if (now_ms - it->asked_ms < ANSWER_AGE_MAX_MS || is_borrowing_memory()) return;
    struct path path;
    int log = it->spare ? it->spare : file;
    if (is_current(log, it) && path_of_descriptor(log, &path))
        set_muted(file, it, is_denied(ADDING, path.text));
    it->asked_ms = now_ms;
    errno = saved;
}

static bool may_add(int file) { return may_write(file) && (before_adding(file), true); }

// A duplicate of a muted descriptor would stay muted in later tasks.
static bool may_use(int file) {
    struct descriptor *it = find(file);
    if (it && it->spare && !is_borrowing_memory()) set_muted(file, it, false), it->asked_ms = 0;
    return may_read(file) && may_write(file);
}

// Even a log is updated if its length is set.
static bool may_resize(int file) {
    struct descriptor *it = find(file);
    return !it || it->state == WRITTEN || note_update(file, it, UPDATE);
}

// Whether this thread has read into memory that is not writable, such as a native kernel's input.
static __thread bool was_refused;

static ssize_t noted(ssize_t result) { return was_refused |= result < 0 && errno == EFAULT, result; }

EXPORT bool stencil_paths_take_refusal(void) {
    bool result = was_refused;
    was_refused = false;
    return result;
}

// The C library reads a large request straight into the caller's memory.
REPLACE(size_t, fread, void *data, size_t size, size_t count, FILE *stream) {
    size_t result = ORIGINAL(fread)(data, size, count, stream);
    if (result < count) noted(-1);
    return result;
}

#define CHECKED(type, name, check, arguments, ...) \
    REPLACE(type, name, __VA_ARGS__) { return check ? ORIGINAL(name) arguments : -1; }
#define READER(name, arguments, ...) \
    REPLACE(ssize_t, name, __VA_ARGS__) { return may_read(file) ? noted(ORIGINAL(name) arguments) : -1; }
#define WRITER(name, ...) CHECKED(ssize_t, name, may_add(file), __VA_ARGS__)
#define COPIER(name, ...) CHECKED(ssize_t, name, may_read(from) && may_add(file), __VA_ARGS__)

READER(read, (file, data, length), int file, void *data, size_t length)
READER(__read_chk, (file, data, length, room), int file, void *data, size_t length, size_t room)
READER(readv, (file, parts, count), int file, const void *parts, int count)
WRITER(write, (file, data, length), int file, const void *data, size_t length)
WRITER(writev, (file, parts, count), int file, const void *parts, int count)
COPIER(copy_file_range, (from, start, file, at, length, flags), int from, off_t *start, int file,
       off_t *at, size_t length, unsigned flags)
COPIER(splice, (from, start, file, at, length, flags), int from, off_t *start, int file, off_t *at,
       size_t length, unsigned flags)

static void note_seek(int file, off_t offset, int origin) {
    struct descriptor *it = find(file);
    if (!it || !it->is_fortran_log || (origin != SEEK_SET && offset >= 0)) return;
    off_t now = syscall(SYS_lseek, file, 0L, SEEK_CUR);
    if (offset < now || offset < it->first_length) stop_appending(file, it);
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
    may_read(file);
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
    return may_use(file) ? track_duplicate(file, original(file, command, argument)) : -1;
}

#define WITH_OFFSETS(suffix, second)                                                               \
    READER(pread##suffix, (file, data, length, at), int file, void *data, size_t length, off_t at) \
    READER(__pread##suffix##_chk, (file, data, length, at, room), int file, void *data,            \
           size_t length, off_t at, size_t room)                                                   \
    READER(preadv##suffix, (file, parts, count, at), int file, const void *parts, int count,       \
           off_t at)                                                                               \
    READER(preadv##second, (file, parts, count, at, flags), int file, const void *parts,           \
           int count, off_t at, int flags)                                                         \
    WRITER(pwrite##suffix, (file, data, length, at), int file, const void *data, size_t length,    \
           off_t at)                                                                               \
    WRITER(pwritev##suffix, (file, parts, count, at), int file, const void *parts, int count,      \
           off_t at)                                                                               \
    WRITER(pwritev##second, (file, parts, count, at, flags), int file, const void *parts,          \
           int count, off_t at, int flags)                                                         \
    COPIER(sendfile##suffix, (file, from, start, length), int file, int from, off_t *start,        \
           size_t length)                                                                          \
    CHECKED(int, ftruncate##suffix, may_resize(file), (file, length), int file, off_t length)      \
    CHECKED(int, fallocate##suffix, may_resize(file), (file, mode, at, length), int file,          \
            int mode, off_t at, off_t length)                                                      \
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
WITH_OFFSETS(, 2)
WITH_OFFSETS(64, 64v2)

REPLACE(int, dup, int file) {
    return may_use(file) ? track_duplicate(file, ORIGINAL(dup)(file)) : -1;
}

REPLACE(int, dup2, int file, int other) {
    return may_use(file) ? track_duplicate(file, ORIGINAL(dup2)(file, other)) : -1;
}

REPLACE(int, dup3, int file, int other, int flags) {
    return may_use(file) ? track_duplicate(file, ORIGINAL(dup3)(file, other, flags)) : -1;
}

REPLACE(int, posix_spawn_file_actions_adddup2, void *actions, int file, int other) {
    if (!may_use(file)) return errno;
    return ORIGINAL(posix_spawn_file_actions_adddup2)(actions, file, other);
}

REPLACE(FILE *, fdopen, int file, const char *mode) {
    if (!may_read(file) || (strpbrk(mode, "wa+") && !may_write(file))) return NULL;
    FILE *stream = ORIGINAL(fdopen)(file, mode);
    struct descriptor *it = find(file);
    if (it) it->stream = stream;
    return stream;
}

REPLACE(int, close, int file) {
    forget(file);
    return ORIGINAL(close)(file);
}

// A stream writes its buffer by calls that cannot be replaced, so the calls that fill it are.
#define STREAM_WRITER(type, name, arguments, ...) \
    REPLACE(type, name, __VA_ARGS__) { return before_adding(stream->_fileno), ORIGINAL(name) arguments; }
STREAM_WRITER(int, fputc, (letter, stream), int letter, FILE *stream)
STREAM_WRITER(int, putc, (letter, stream), int letter, FILE *stream)
STREAM_WRITER(int, fputs, (text, stream), const char *text, FILE *stream)
STREAM_WRITER(size_t, fwrite, (items, size, count, stream), const void *items, size_t size,
              size_t count, FILE *stream)
STREAM_WRITER(int, vfprintf, (stream, format, rest), FILE *stream, const char *format, va_list rest)
STREAM_WRITER(int, __vfprintf_chk, (stream, level, format, rest), FILE *stream, int level,
              const char *format, va_list rest)

#define PRINTER(name, call, ...)                         \
    REPLACE(int, name, FILE *stream, __VA_ARGS__, ...) { \
        va_list rest;                                    \
        va_start(rest, format);                          \
        int count = call;                                \
        va_end(rest);                                    \
        return count;                                    \
    }
PRINTER(fprintf, replaced_vfprintf(stream, format, rest), const char *format)
PRINTER(__fprintf_chk, replaced___vfprintf_chk(stream, level, format, rest), int level,
        const char *format)

static void before_flushing(FILE *stream) {
    if (stream && find(stream->_fileno) && __fpending(stream)) before_adding(stream->_fileno);
}

REPLACE(int, fflush, FILE *stream) { return before_flushing(stream), ORIGINAL(fflush)(stream); }

REPLACE(int, fclose, FILE *stream) {
    before_flushing(stream);
    forget(stream->_fileno);
    return ORIGINAL(fclose)(stream);
}

// Whether the log is new, or has been added to since the last time.
static bool has_news(int file, struct descriptor *it) {
    off_t offset = syscall(SYS_lseek, file, 0L, SEEK_CUR);
    bool is_news = !it->is_reported || it->asked_ms || offset != it->reported_offset;
    it->asked_ms = 0;
    it->is_reported = true;
    it->reported_offset = offset;
    return is_news;
}

// The functions below are described in `../src/library.rs`.

EXPORT uint64_t stencil_paths_report_open_files(void) {
    uint64_t newest_log = 0;
    for (int file = 0; file < tracked_end; file++) {
        struct descriptor *it = find(file);
        if (!it || it->owner != current_owner() || !is_current(it->spare ?: file, it)) continue;
        if (it->stream) replaced_fflush(it->stream);
        // A flush of all units leaves out those that `newunit` has given.
        if (it->flush_units) it->flush_units(&it->unit);
        set_muted(file, it, false);
        if (it->state == LOG && it->opening > newest_log) newest_log = it->opening;
        // A unit that is unwritten even now is an input. Anything else may hide a buffer.
        if (it->state == UNWRITTEN && it->flush_units) continue;
        struct path path;
        if ((it->state != LOG || has_news(file, it)) && path_of_descriptor(file, &path))
            tell(it->state == LOG ? HELD_LOG : HELD, path.text);
    }
    return newest_log;
}

EXPORT uint64_t stencil_paths_newest_log(void) {
    uint64_t newest = 0;
    for (int file = 0; file < tracked_end; file++) {
        struct descriptor *it = find(file);
        if (it && it->state == LOG && it->opening > newest) newest = it->opening;
    }
    return newest;
}
