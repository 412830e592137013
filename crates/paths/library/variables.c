// Notices a read of a secret whose value on this machine is not the driver's.
//
// A host names those in `STENCIL_DOUBTED`, as `PIPE=NAME=NAME=`, and its programs inherit that.
// Each name that is read is written to the pipe. Interpreters copy the environment and never call
// `getenv`, so a name in a program's arguments or in its script counts as read too.
#include "internal.h"

#include <sys/mman.h>

enum { SCRIPT_BYTES_MAX = 1 << 20 };

static char *find_value(const char *name) {
    size_t length = strlen(name);
    for (char **at = environ; length && at && *at; at++)
        if (!strncmp(*at, name, length) && (*at)[length] == '=') return *at + length + 1;
    return NULL;
}

static bool is_in_word(char it) {
    return it == '_' || (it >= '0' && it <= '9') || ((it | 32) >= 'a' && (it | 32) <= 'z');
}

static bool has_word(const char *text, size_t bytes, const char *word, size_t length) {
    const char *end = text + bytes;
    for (const char *at = text; (at = memmem(at, end - at, word, length)); at++)
        if ((at == text || !is_in_word(at[-1])) && (at + length == end || !is_in_word(at[length])))
            return true;
    return false;
}

// Reports each doubted name that is a word of `text`.
static void report_names(const char *doubted, const char *text, size_t bytes) {
    size_t path_bytes = strcspn(doubted, "=");
    for (const char *at = doubted + path_bytes, *end; *at && (end = strchr(at + 1, '=')); at = end) {
        if (end == at + 1 || !has_word(text, bytes, at + 1, end - at - 1)) continue;
        char path[64];
        int error = errno;
        snprintf(path, sizeof path, "%.*s", (int)path_bytes, doubted);
        int pipe = syscall(SYS_openat, AT_FDCWD, path, O_WRONLY | O_NONBLOCK | O_CLOEXEC);
        if (pipe >= 0) {
            syscall(SYS_write, pipe, at + 1, end - at);
            syscall(SYS_close, pipe);
        }
        errno = error;
    }
}

// These are not listed for `attach.c`, since a native kernel's imports lead to the worker's own.
DECLARE(char *, getenv, const char *);
DECLARE(char *, secure_getenv, const char *);

// This does not call the original, since an allocator may call it while that is being looked up.
char *replaced_getenv(const char *name) {
    const char *doubted = find_value("STENCIL_DOUBTED");
    if (doubted) report_names(doubted, name, strlen(name));
    return find_value(name);
}

// No library is preloaded where the two would differ.
char *replaced_secure_getenv(const char *name) { return replaced_getenv(name); }

// Returns whether `path` is a file.
static bool report_names_in_file(const char *doubted, const char *path) {
    struct stat status;
    if (syscall(SYS_newfstatat, AT_FDCWD, path, &status, 0) || !S_ISREG(status.st_mode)) return false;
    if (status.st_size > SCRIPT_BYTES_MAX) return true;
    int file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
    char *text = (char *)syscall(SYS_mmap, NULL, status.st_size, PROT_READ, MAP_PRIVATE, file, 0L);
    if (text != MAP_FAILED) {
        report_names(doubted, text, status.st_size);
        syscall(SYS_munmap, text, status.st_size);
    }
    syscall(SYS_close, file);
    return true;
}

// The first file among a program's arguments is its script, if it has one.
__attribute__((constructor)) static void read_arguments(int count, char **arguments) {
    const char *doubted = find_value("STENCIL_DOUBTED");
    int error = errno;
    bool has_script = false;
    for (int i = 1; doubted && i < count; i++) {
        report_names(doubted, arguments[i], strlen(arguments[i]));
        has_script = has_script || report_names_in_file(doubted, arguments[i]);
    }
    errno = error;
}
