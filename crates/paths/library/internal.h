// The preloaded library. It replaces each function of the C library that takes a path, and asks an
// observer before the call goes on. `../src/wire.rs` is the other end of its messages.
//
// Its functions may run in a child of `vfork`, so they take no locks and allocate nothing.
#pragma once
#define _GNU_SOURCE
#include <errno.h>
#include <fcntl.h>
#include <limits.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#define EXPORT __attribute__((visibility("default")))

struct replacement {
    const char *name;
    void *function;
};

// Declares a replacement. Its name in C differs from its symbol, so that it cannot clash with what
// one version or another of the system's headers declares.
#define DECLARE(type, name, ...) EXPORT type replaced_##name(__VA_ARGS__) __asm__(#name)

// Begins the definition of a replacement, and lists it for `attach.c`.
#define REPLACE(type, name, ...)                                                       \
    DECLARE(type, name, __VA_ARGS__);                                                  \
    __attribute__((used, section("replacements"))) struct replacement entry_##name = { \
        #name, (void *)replaced_##name};                                               \
    type replaced_##name(__VA_ARGS__)

// The function that a replacement hides. Other libraries may call it before this one has started.
#define ORIGINAL(name)                                                                   \
    ({                                                                                   \
        __attribute__((used, section("originals"))) static struct replacement hidden = { \
            #name, NULL};                                                                \
        if (!hidden.function) hidden.function = find_original(#name);                    \
        (__typeof__(&replaced_##name))hidden.function;                                   \
    })

// The first byte of a message.
enum kind {
    LOOK = 'l',
    LOOK_AT_LINK = 'k',
    LIST = 'i',
    READ = 'r',
    RUN = 'x',
    ADJUST = 'p',
    ADJUST_LINK = 'q',
    UPDATE = 'u',
    APPEND = 'a',
    EMPTY = 'e',
    MAKE_NAME = 'n',
    MOVE_AWAY = 'm',
    REMOVE = 'd',
    MAKE_FOLDER = 'f',

    STARTING = 'S',
    STARTING_DYNAMIC = 'D',
    NOT_STARTED = 'N',
    STARTED = 'R',
    CHILD = 'F',
    SIGNALLED = 'K',
    HELD = 'H',
    HELD_LOG = 'L',
    ADDING = 'A',
    MAPPED = 'M',
    MESSAGE = 'C',
};

// Room for a path that the observer gives in place of another.
struct path {
    char text[PATH_MAX];
};

// observer.c

void *find_original(const char *name);
// The address of the observer that hears this thread now, if one does.
const char *observer_address(void);
// Whom the descriptors that this thread opens belong to.
uint64_t current_owner(void);
// Whether this process passes the library on to its programs without noting anything itself.
extern bool is_dormant;
// The path from which programs load this library.
extern char library_path[PATH_MAX];
// Whether this is a child of `vfork`, which has its parent's memory but descriptors of its own.
bool is_borrowing_memory(void);
// Asks about a use of `*path`, which starts in `folder`. The answer may point it at `room`.
// Returns false, and sets `errno`, if the call must fail.
bool note(enum kind kind, int folder, const char **path, struct path *room);
// Tells the observer something, and returns whether it has heard.
bool tell(enum kind kind, const char *text);
// The same, but returns whether it has heard and said no.
bool is_denied(enum kind kind, const char *text);
// Whether no change may be made without it, as in a cluster's task.
bool is_observer_required(void);
bool path_of_descriptor(int file, struct path *path);
bool exists(int folder, const char *path);

// descriptors.c

enum state {
    UNTRACKED,
    // It may be written, but the observer has not been told so yet.
    UNWRITTEN,
    WRITTEN,
    LOG,
};

struct descriptor {
    enum state state;
    // Whether this library added `O_APPEND` itself.
    bool is_fortran_log;
    // Whether it may be read, but the observer has not been told so yet.
    bool is_unread;
    bool is_reported;
    bool has_written;
    // Whether it is a Fortran unit with sequential access.
    bool is_sequential;
    uint64_t owner, opening;
    dev_t device;
    ino_t inode;
    off_t first_length, reported_offset;
    // When this task last asked whether it may add to the log, or zero.
    int64_t asked_ms;
    // While it may not, the descriptor leads to `/dev/null`, and this one to the log.
    int spare;
    FILE *stream;
    void (*flush_units)(const int *);
    int unit;
};

// Begins to follow a descriptor. Returns null unless it is a regular file.
struct descriptor *track(int file, enum state state);

// opening.c

// Where `dlsym` finds the function that `replacement` hides from the code at `caller`. A process may
// have many copies of one library.
void *scope_of(void *caller, const char *name, void *replacement);

// Asks about an opening with these flags, and gives the state that its descriptor will have.
bool note_opening(int folder, const char **path, int flags, struct path *room, enum state *state);
int open_noted(int folder, const char *path, int flags, mode_t mode);

// starting.c

// Tells the observer that a program is about to be started, and returns whether it has heard.
bool tell_of_start(const char *path);

// termination.c

#define DEAF_TO "STENCIL_DEAF_TO="
enum { DEAFNESS_MAX = 512 };
// That variable as this process inherited it, or nothing if its node hears SIGTERM.
extern char deafness[DEAFNESS_MAX];
// Makes SIGTERM wait in a child that this thread starts, if that child will filter it.
// If this returns true, the parent must release it, and a child of `fork` must filter it.
bool hold_termination(void);
void release_termination(void);
void filter_termination(void);
// Whether this program ignores it of its own accord, which its own programs then inherit.
bool chooses_to_ignore_termination(void);

// fortran.c

// The `open` statement of Fortran that this thread is in.
extern __thread struct fortran_opening {
    // That of its run-time library, or null outside such a statement.
    void (*flush_units)(const int *);
    bool appends_text, is_sequential;
    // A `newunit` is chosen only in the course of the statement.
    const int32_t *unit;
} fortran_opening;
