// The functions that list folders. Those that walk many call the C library's other functions
// directly, where no replacement can see it.
#include "internal.h"

#include <dirent.h>
#include <ftw.h>
#include <glob.h>

REPLACE(DIR *, opendir, const char *path) {
    struct path room;
    return note(LIST, AT_FDCWD, &path, &room) ? ORIGINAL(opendir)(path) : NULL;
}

REPLACE(DIR *, fdopendir, int folder) {
    struct path room;
    const char *path = ".";
    return note(LIST, folder, &path, &room) ? ORIGINAL(fdopendir)(folder) : NULL;
}

static int stat_noted(const char *path, void *status, int flags) {
    struct path room;
    if (!note(flags ? LOOK_AT_LINK : LOOK, AT_FDCWD, &path, &room)) return -1;
    return syscall(SYS_newfstatat, AT_FDCWD, path, status, flags);
}

static int stat_for_glob(const char *path, struct stat *status) {
    return stat_noted(path, status, 0);
}

static int lstat_for_glob(const char *path, struct stat *status) {
    return stat_noted(path, status, AT_SYMLINK_NOFOLLOW);
}

static void *opendir_for_glob(const char *path) { return replaced_opendir(path); }
static struct dirent *readdir_for_glob(void *listing) { return readdir(listing); }
static void closedir_for_glob(void *listing) { closedir(listing); }

REPLACE(int, glob, const char *pattern, int flags, void *on_error, glob_t *result) {
    if (!observer_address() || flags & GLOB_ALTDIRFUNC)
        return ORIGINAL(glob)(pattern, flags, on_error, result);
    result->gl_opendir = opendir_for_glob;
    result->gl_readdir = readdir_for_glob;
    result->gl_closedir = closedir_for_glob;
    result->gl_stat = stat_for_glob;
    result->gl_lstat = lstat_for_glob;
    int error = ORIGINAL(glob)(pattern, flags | GLOB_ALTDIRFUNC, on_error, result);
    result->gl_flags &= ~GLOB_ALTDIRFUNC;
    return error;
}

REPLACE(int, glob64, const char *pattern, int flags, void *on_error, glob_t *result) {
    return replaced_glob(pattern, flags, on_error, result);
}

DECLARE(int, nftw, const char *, void *, int, int);

static int note_entry(const char *path, const struct stat *status, int type, struct FTW *place) {
    (void)status, (void)place;
    struct path room;
    note(type == FTW_D ? LIST : LOOK_AT_LINK, AT_FDCWD, &path, &room);
    return 0;
}

// Walks a tree before its caller does, and notes all that it holds.
static void note_tree(const char *root) {
    enum { OPEN_FOLDERS_MAX = 8 };
    if (!observer_address()) return;
    note_entry(root, NULL, FTW_F, NULL);
    ORIGINAL(nftw)(root, (void *)note_entry, OPEN_FOLDERS_MAX, FTW_PHYS);
}

#define WALKERS(suffix)                                                                           \
    REPLACE(int, scandirat##suffix, int folder, const char *path, void *names, void *filter,      \
            void *order) {                                                                        \
        struct path room;                                                                         \
        if (!note(LIST, folder, &path, &room)) return -1;                                         \
        return ORIGINAL(scandirat##suffix)(folder, path, names, filter, order);                   \
    }                                                                                             \
    REPLACE(int, scandir##suffix, const char *path, void *names, void *filter, void *order) {     \
        return replaced_scandirat##suffix(AT_FDCWD, path, names, filter, order);                  \
    }                                                                                             \
    REPLACE(int, ftw##suffix, const char *root, void *visit, int folders) {                       \
        note_tree(root);                                                                          \
        return ORIGINAL(ftw##suffix)(root, visit, folders);                                       \
    }                                                                                             \
    REPLACE(int, nftw##suffix, const char *root, void *visit, int folders, int flags) {           \
        note_tree(root);                                                                          \
        return ORIGINAL(nftw)(root, visit, folders, flags);                                       \
    }                                                                                             \
    REPLACE(void *, fts##suffix##_open, char *const *roots, int options, void *order) {           \
        for (char *const *root = roots; *root; root++) note_tree(*root);                          \
        return ORIGINAL(fts##suffix##_open)(roots, options, order);                               \
    }
WALKERS()
WALKERS(64)
