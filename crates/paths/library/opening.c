// The functions that open files.
#include "internal.h"

#include <dlfcn.h>
#include <link.h>
#include <spawn.h>

DECLARE(int, openat, int, const char *, int, ...);
DECLARE(FILE *, fopen, const char *, const char *);
DECLARE(FILE *, freopen, const char *, const char *, FILE *);
DECLARE(int, mkostemps, char *, int, int);
DECLARE(void *, dlopen, const char *, int);

// The loaded library in `file`, if it has the function or links to it.
static void *provider(const char *file, const char *name, void *replacement) {
    void *library = ORIGINAL(dlopen)(file, RTLD_LAZY | RTLD_NOLOAD);
    void *found = library ? dlsym(library, name) : NULL;
    // Whoever has loaded the library keeps the handle valid.
    if (library) dlclose(library);
    return found && found != replacement ? library : NULL;
}

void *scope_of(void *caller, const char *name, void *replacement) {
    Dl_info place;
    struct link_map *each = NULL;
    void *scope = dladdr(caller, &place) ? provider(place.dli_fname, name, replacement) : NULL;
    if (scope || dlsym(RTLD_NEXT, name)) return scope ? scope : RTLD_NEXT;
    // The call was a jump, or came from a library that relies on another to load this one.
    dlinfo(ORIGINAL(dlopen)(NULL, RTLD_LAZY), RTLD_DI_LINKMAP, &each);
    for (; each && !scope; each = each->l_next) scope = provider(each->l_name, name, replacement);
    return scope ? scope : RTLD_NEXT;
}

// Whether this thread is in a function that replaces a file, whatever is there. NetCDF and HDF5 first
// open the old one, but give their caller nothing of it. That is no read, and makes no update.
static __thread bool is_replacing;

// Both libraries have this flag for a call that fails if the file exists.
enum { EXCLUSIVE = 4 };

#define CREATE(name, path, flags, ...)                                               \
    ({                                                                               \
        void *scope = scope_of(__builtin_return_address(0), #name, replaced_##name); \
        __typeof__(&replaced_##name) original = dlsym(scope, #name);                 \
        bool was_replacing = is_replacing;                                           \
        is_replacing = !(flags & EXCLUSIVE);                                         \
        int64_t result = original ? original(path, flags, __VA_ARGS__) : -1;         \
        is_replacing = was_replacing;                                                \
        result;                                                                      \
    })

REPLACE(int, nc_create, const char *path, int flags, int *id) {
    return CREATE(nc_create, path, flags, id);
}

REPLACE(int64_t, H5Fcreate, const char *path, unsigned flags, int64_t creation, int64_t access) {
    return CREATE(H5Fcreate, path, flags, creation, access);
}

bool note_opening(int folder, const char **path, int flags, struct path *room, enum state *state) {
    const char *given = *path;
    int mode = flags & O_ACCMODE;
    bool creates = flags & O_CREAT, is_exclusive = creates && flags & O_EXCL;
    *state = UNTRACKED;
    if (!observer_address() || !given || (is_replacing && !creates)) return true;
    if (flags & (O_PATH | O_DIRECTORY)) return note(LOOK, folder, path, room);
    if (mode == O_RDONLY && !(flags & (O_CREAT | O_TRUNC))) return note(READ, folder, path, room);

    enum kind kind = flags & O_TRUNC || is_exclusive ? EMPTY : flags & O_APPEND ? APPEND : UPDATE;
    // These openings depend on whether the file exists.
    if (!creates || is_exclusive || kind == UPDATE) {
        if (!note(LOOK, folder, path, room)) return false;
        bool is_there = exists(folder, *path);
        if (is_there ? is_exclusive : !creates) return true;
        if (!is_there) kind = EMPTY;
    }
    *state = kind == APPEND ? LOG : WRITTEN;
    // Fortran opens inputs and outputs alike for both uses, so only a read or a write tells which a
    // file is. But a descriptor that another program may inherit could be used unseen.
    // So could one of a draft, whose name the observer ignores.
    if (kind == UPDATE && (mode == O_RDWR || fortran_opening.is_sequential) && flags & O_CLOEXEC &&
        !strstr(*path, "/.stencil-draft-")) {
        *state = UNWRITTEN;
        return true;
    }
    *path = given;
    if (kind != EMPTY && mode == O_RDWR && !(flags & O_CLOEXEC)) {
        if (!note(READ, folder, path, room)) return false;
        *path = given;
    }
    return note(kind, folder, path, room);
}

int open_noted(int folder, const char *path, int flags, mode_t mode) {
    struct path room;
    enum state state;
    bool is_fortran_log = fortran_opening.appends_text && (flags & O_ACCMODE) != O_RDONLY &&
                          !(flags & (O_TRUNC | O_EXCL));
    if (is_fortran_log) flags |= O_APPEND;
    if (!note_opening(folder, &path, flags, &room, &state)) return -1;
    int file = ORIGINAL(openat)(folder, path, flags, mode);
    struct descriptor *tracked = track(file, state);
    if (tracked) tracked->flush_units = fortran_opening.flush_units;
    if (tracked) tracked->is_sequential = fortran_opening.is_sequential;
    // Only a read tells whether a log that is opened for both uses is read.
    if (tracked && state == LOG) tracked->is_unread = (flags & O_ACCMODE) == O_RDWR;
    if (tracked && fortran_opening.unit) tracked->unit = *fortran_opening.unit;
    if (tracked && is_fortran_log) tracked->is_fortran_log = true;
    return file;
}

// The optional argument that follows `flags`.
#define MODE_AFTER(flags)                                               \
    ({                                                                  \
        va_list rest;                                                   \
        va_start(rest, flags);                                          \
        bool has_mode = flags & O_CREAT || !(~flags & O_TMPFILE);       \
        mode_t mode = has_mode ? va_arg(rest, mode_t) : 0;              \
        va_end(rest);                                                   \
        mode;                                                           \
    })

#define OPENERS(suffix)                                                              \
    REPLACE(int, open##suffix, const char *path, int flags, ...) {                   \
        return open_noted(AT_FDCWD, path, flags, MODE_AFTER(flags));                 \
    }                                                                                \
    REPLACE(int, openat##suffix, int folder, const char *path, int flags, ...) {     \
        return open_noted(folder, path, flags, MODE_AFTER(flags));                   \
    }                                                                                \
    REPLACE(int, __open##suffix##_2, const char *path, int flags) {                  \
        return open_noted(AT_FDCWD, path, flags, 0);                                 \
    }                                                                                \
    REPLACE(int, __openat##suffix##_2, int folder, const char *path, int flags) {    \
        return open_noted(folder, path, flags, 0);                                   \
    }                                                                                \
    REPLACE(int, creat##suffix, const char *path, mode_t mode) {                     \
        return open_noted(AT_FDCWD, path, O_WRONLY | O_CREAT | O_TRUNC, mode);       \
    }
OPENERS()
OPENERS(64)

static int flags_of(const char *mode) {
    int writing = memchr(mode, '+', strcspn(mode, ",")) ? O_RDWR : O_WRONLY;
    if (*mode == 'w') return writing | O_CREAT | (strchr(mode, 'x') ? O_EXCL : O_TRUNC);
    if (*mode == 'a') return writing | O_CREAT | O_APPEND;
    return writing == O_RDWR ? O_RDWR : O_RDONLY;
}

// A stream of C++ has a buffer of its own, which nothing else can find and flush.
static bool is_in_cpp_stream(void *caller) {
    Dl_info place;
    return dladdr(caller, &place) && place.dli_sname && strstr(place.dli_sname, "basic_file");
}

// Opens a new stream, or else `reused` again.
static FILE *open_stream(const char *path, const char *mode, FILE *reused, void *caller) {
    struct path room;
    enum state state;
    if (!note_opening(AT_FDCWD, &path, flags_of(mode), &room, &state)) return NULL;
    FILE *stream = reused ? ORIGINAL(freopen)(path, mode, reused) : ORIGINAL(fopen)(path, mode);
    if (state == LOG && is_in_cpp_stream(caller)) state = WRITTEN;
    struct descriptor *tracked = stream ? track(fileno(stream), state) : NULL;
    if (tracked) tracked->stream = stream;
    return stream;
}

#define STREAM_OPENERS(suffix)                                                           \
    REPLACE(FILE *, fopen##suffix, const char *path, const char *mode) {                 \
        return open_stream(path, mode, NULL, __builtin_return_address(0));               \
    }                                                                                    \
    REPLACE(FILE *, freopen##suffix, const char *path, const char *mode, FILE *stream) { \
        return open_stream(path, mode, stream, __builtin_return_address(0));             \
    }
STREAM_OPENERS()
STREAM_OPENERS(64)

// The C library chooses the name. The file is then made again, once the observer knows of it.
static int open_temporary(char *pattern, int suffix_length, int flags) {
    int file = ORIGINAL(mkostemps)(pattern, suffix_length, flags);
    if (file < 0 || !observer_address()) return file;
    syscall(SYS_close, file);
    syscall(SYS_unlinkat, AT_FDCWD, pattern, 0);
    return open_noted(AT_FDCWD, pattern, (flags & ~O_ACCMODE) | O_RDWR | O_CREAT | O_EXCL, 0600);
}

#define TEMPORARY_OPENERS(suffix)                                                        \
    REPLACE(int, mkstemp##suffix, char *pattern) { return open_temporary(pattern, 0, 0); } \
    REPLACE(int, mkostemp##suffix, char *pattern, int flags) {                           \
        return open_temporary(pattern, 0, flags);                                        \
    }                                                                                    \
    REPLACE(int, mkstemps##suffix, char *pattern, int suffix_length) {                   \
        return open_temporary(pattern, suffix_length, 0);                                \
    }                                                                                    \
    REPLACE(int, mkostemps##suffix, char *pattern, int suffix_length, int flags) {       \
        return open_temporary(pattern, suffix_length, flags);                            \
    }
TEMPORARY_OPENERS()
TEMPORARY_OPENERS(64)

REPLACE(int, posix_spawn_file_actions_addopen, posix_spawn_file_actions_t *actions, int file,
        const char *path, int flags, mode_t mode) {
    struct path room;
    enum state state;
    if (!note_opening(AT_FDCWD, &path, flags & ~O_CLOEXEC, &room, &state)) return errno;
    return ORIGINAL(posix_spawn_file_actions_addopen)(actions, file, path, flags, mode);
}

// The observer's other path, if it gives one, lasts until this thread loads another library.
__attribute__((noinline)) static const char *note_library(const char *path) {
    static __thread char *other;
    const char *noted = path;
    struct path room;
    if (path && strchr(path, '/')) note(READ, AT_FDCWD, &noted, &room);
    if (noted == path) return path;
    free(other);
    return other = strdup(noted);
}

// This must end in a tail call, since the original searches the folders of whoever called it.
REPLACE(void *, dlopen, const char *path, int flags) {
    return ORIGINAL(dlopen)(note_library(path), flags);
}
