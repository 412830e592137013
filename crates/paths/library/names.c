// The functions that look at, make, rename and remove names, without opening a file.
#include "internal.h"

// Replaces a function that has one path, which is called `path`.
#define AT(type, failure, kind, folder, name, arguments, ...)                          \
    REPLACE(type, name, __VA_ARGS__) {                                                 \
        struct path room;                                                              \
        return note(kind, folder, &path, &room) ? ORIGINAL(name) arguments : failure;  \
    }
#define PLAIN(kind, ...) AT(int, -1, kind, AT_FDCWD, __VA_ARGS__)
#define IN_FOLDER(kind, ...) AT(int, -1, kind, folder, __VA_ARGS__)
#define LOOK_BY(flags) (flags & AT_SYMLINK_NOFOLLOW ? LOOK_AT_LINK : LOOK)

// Programs that were built for glibc before 2.33 call the forms of `stat` that take a version, and
// that glibc has no others. A program may still find the others here, as Java does with `dlsym`.
#define STAT(name, folder, flags, arguments, ...)                                                  \
    REPLACE(int, name, __VA_ARGS__) {                                                              \
        struct path room;                                                                          \
        if (!note(LOOK_BY(flags), folder, &path, &room)) return -1;                                \
        __auto_type original = ORIGINAL(name);                                                     \
        if (original) return original arguments;                                                   \
        return syscall(SYS_newfstatat, folder, path, status, flags);                               \
    }

#define WITH_SIZES(suffix)                                                                         \
    STAT(stat##suffix, AT_FDCWD, 0, (path, status), const char *path, void *status)                \
    STAT(lstat##suffix, AT_FDCWD, AT_SYMLINK_NOFOLLOW, (path, status), const char *path,           \
         void *status)                                                                             \
    STAT(fstatat##suffix, folder, flags, (folder, path, status, flags), int folder,                \
         const char *path, void *status, int flags)                                                \
    STAT(__xstat##suffix, AT_FDCWD, 0, (version, path, status), int version, const char *path,     \
         void *status)                                                                             \
    STAT(__lxstat##suffix, AT_FDCWD, AT_SYMLINK_NOFOLLOW, (version, path, status), int version,    \
         const char *path, void *status)                                                           \
    STAT(__fxstatat##suffix, folder, flags, (version, folder, path, status, flags), int version,   \
         int folder, const char *path, void *status, int flags)                                    \
    PLAIN(LOOK, statfs##suffix, (path, status), const char *path, void *status)                    \
    PLAIN(LOOK, statvfs##suffix, (path, status), const char *path, void *status)                   \
    PLAIN(length ? UPDATE : EMPTY, truncate##suffix, (path, length), const char *path, off_t length)
WITH_SIZES()
WITH_SIZES(64)

IN_FOLDER(LOOK_BY(flags), statx, (folder, path, flags, mask, status), int folder, const char *path,
          int flags, unsigned mask, void *status)
PLAIN(LOOK, access, (path, mode), const char *path, int mode)
PLAIN(LOOK, eaccess, (path, mode), const char *path, int mode)
PLAIN(LOOK, euidaccess, (path, mode), const char *path, int mode)
IN_FOLDER(LOOK, faccessat, (folder, path, mode, flags), int folder, const char *path, int mode,
          int flags)
PLAIN(LOOK, chdir, (path), const char *path)
AT(ssize_t, -1, LOOK_AT_LINK, AT_FDCWD, readlink, (path, text, size), const char *path, char *text,
   size_t size)
AT(ssize_t, -1, LOOK_AT_LINK, folder, readlinkat, (folder, path, text, size), int folder,
   const char *path, char *text, size_t size)
AT(char *, NULL, LOOK, AT_FDCWD, realpath, (path, text), const char *path, char *text)
AT(char *, NULL, LOOK, AT_FDCWD, __realpath_chk, (path, text, size), const char *path, char *text,
   size_t size)
AT(char *, NULL, LOOK, AT_FDCWD, canonicalize_file_name, (path), const char *path)

#define ADJUST_BY(flags) (flags & AT_SYMLINK_NOFOLLOW ? ADJUST_LINK : ADJUST)
PLAIN(ADJUST, chmod, (path, mode), const char *path, mode_t mode)
IN_FOLDER(ADJUST_BY(flags), fchmodat, (folder, path, mode, flags), int folder, const char *path,
          mode_t mode, int flags)
PLAIN(ADJUST, chown, (path, user, group), const char *path, uid_t user, gid_t group)
IN_FOLDER(ADJUST_BY(flags), fchownat, (folder, path, user, group, flags), int folder,
          const char *path, uid_t user, gid_t group, int flags)
PLAIN(ADJUST, utime, (path, times), const char *path, const void *times)
PLAIN(ADJUST, utimes, (path, times), const char *path, const void *times)
IN_FOLDER(ADJUST_BY(flags), utimensat, (folder, path, times, flags), int folder, const char *path,
          const void *times, int flags)

// Extended attributes are no part of a version, so setting one counts as a look.
#define ATTRIBUTES(prefix, kind)                                                                  \
    AT(ssize_t, -1, kind, AT_FDCWD, prefix##getxattr, (path, key, value, size), const char *path, \
       const char *key, void *value, size_t size)                                                 \
    AT(ssize_t, -1, kind, AT_FDCWD, prefix##listxattr, (path, keys, size), const char *path,      \
       char *keys, size_t size)                                                                   \
    PLAIN(kind, prefix##setxattr, (path, key, value, size, flags), const char *path,              \
          const char *key, const void *value, size_t size, int flags)
ATTRIBUTES(, LOOK)
ATTRIBUTES(l, LOOK_AT_LINK)

PLAIN(REMOVE, unlink, (path), const char *path)
PLAIN(REMOVE, remove, (path), const char *path)
PLAIN(REMOVE, rmdir, (path), const char *path)
IN_FOLDER(REMOVE, unlinkat, (folder, path, flags), int folder, const char *path, int flags)
PLAIN(MAKE_FOLDER, mkdir, (path, mode), const char *path, mode_t mode)
IN_FOLDER(MAKE_FOLDER, mkdirat, (folder, path, mode), int folder, const char *path, mode_t mode)

// The C library chooses the name. The folder is then made again, once the observer knows of it.
REPLACE(char *, mkdtemp, char *pattern) {
    if (!ORIGINAL(mkdtemp)(pattern)) return NULL;
    if (!observer_address()) return pattern;
    syscall(SYS_unlinkat, AT_FDCWD, pattern, AT_REMOVEDIR);
    return replaced_mkdir(pattern, 0700) ? NULL : pattern;
}

// For a call that fails if the name is taken.
static bool note_new_name(int folder, const char **path, struct path *room) {
    const char *given = *path;
    if (!observer_address()) return true;
    if (!note(LOOK_AT_LINK, folder, path, room)) return false;
    if (exists(folder, *path)) return true;
    *path = given;
    return note(MAKE_NAME, folder, path, room);
}

REPLACE(int, mkfifo, const char *path, mode_t mode) {
    struct path room;
    return note_new_name(AT_FDCWD, &path, &room) ? ORIGINAL(mkfifo)(path, mode) : -1;
}

REPLACE(int, symlinkat, const char *target, int folder, const char *path) {
    struct path room;
    return note_new_name(folder, &path, &room) ? ORIGINAL(symlinkat)(target, folder, path) : -1;
}

REPLACE(int, symlink, const char *target, const char *path) {
    return replaced_symlinkat(target, AT_FDCWD, path);
}

REPLACE(int, linkat, int old_folder, const char *old, int folder, const char *path, int flags) {
    struct path rooms[2];
    if (!note(READ, old_folder, &old, &rooms[0]) || !note_new_name(folder, &path, &rooms[1]))
        return -1;
    return ORIGINAL(linkat)(old_folder, old, folder, path, flags);
}

REPLACE(int, link, const char *old, const char *path) {
    return replaced_linkat(AT_FDCWD, old, AT_FDCWD, path, 0);
}

REPLACE(int, renameat2, int old_folder, const char *old, int folder, const char *path,
        unsigned flags) {
    struct path rooms[2];
    if (!note(MOVE_AWAY, old_folder, &old, &rooms[0])) return -1;
    bool may_go_on = flags & RENAME_NOREPLACE ? note_new_name(folder, &path, &rooms[1])
                                              : note(MAKE_NAME, folder, &path, &rooms[1]);
    return may_go_on ? ORIGINAL(renameat2)(old_folder, old, folder, path, flags) : -1;
}

REPLACE(int, renameat, int old_folder, const char *old, int folder, const char *path) {
    return replaced_renameat2(old_folder, old, folder, path, 0);
}

REPLACE(int, rename, const char *old, const char *path) {
    return replaced_renameat2(AT_FDCWD, old, AT_FDCWD, path, 0);
}
