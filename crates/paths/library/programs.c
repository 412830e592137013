// The functions that start programs. Each program gets this library, whatever environment it is
// given, and reports that it has started. One that does not report is static.
#include "internal.h"

#include <spawn.h>

enum { SETTING_MAX = 2 * PATH_MAX };

// One start of a program.
struct start {
    const char *path;
    char *const *arguments;
    // The rest is only for `posix_spawn`.
    bool is_spawn;
    pid_t *child;
    const posix_spawn_file_actions_t *actions;
    const posix_spawnattr_t *attributes;
    // Whether a name without a slash is looked for, and a script without `#!` is given to a shell.
    bool searches;
};

DECLARE(int, execve, const char *, char *const *, char *const *);
DECLARE(int, execvpe, const char *, char *const *, char *const *);
DECLARE(int, posix_spawn, pid_t *, const char *, const posix_spawn_file_actions_t *,
        const posix_spawnattr_t *, char *const *, char *const *);
DECLARE(int, posix_spawnp, pid_t *, const char *, const posix_spawn_file_actions_t *,
        const posix_spawnattr_t *, char *const *, char *const *);

static void tell_of_child(pid_t child) {
    char number[16];
    snprintf(number, sizeof number, "%d", child);
    tell(CHILD, number);
}

// Returns the error number, if it returns at all.
static int call_original(const struct start *it, char *const *variables) {
    if (!it->is_spawn) {
        (it->searches ? ORIGINAL(execvpe) : ORIGINAL(execve))(it->path, it->arguments, variables);
        return errno;
    }
    pid_t child;
    int error = (it->searches ? ORIGINAL(posix_spawnp) : ORIGINAL(posix_spawn))(
        &child, it->path, it->actions, it->attributes, it->arguments, variables);
    if (error) return error;
    if (it->child) *it->child = child;
    tell_of_child(child);
    return 0;
}

static bool has_prefix(const char *text, const char *prefix) {
    return !strncmp(text, prefix, strlen(prefix));
}

static const char *value_in(char *const *variables, const char *prefix) {
    for (; variables && *variables; variables++)
        if (has_prefix(*variables, prefix)) return *variables + strlen(prefix);
    return NULL;
}

// Starts the program with this library. With no address, it will be dormant.
static int call_with_library(const struct start *it, char *const *variables, const char *address) {
    size_t count = 0, kept = 2;
    while (variables && variables[count]) count++;
    const char *others = value_in(variables, "LD_PRELOAD=");
    char preload[SETTING_MAX], setting[SETTING_MAX] = "STENCIL_PATHS=", *all[count + 4];
    snprintf(preload, SETTING_MAX, "LD_PRELOAD=%s%s%s", library_path, others ? ":" : "",
             others ? others : "");
    if (address) snprintf(setting, SETTING_MAX, "STENCIL_PATHS=%s:%s", address, it->path);
    all[0] = preload;
    all[1] = setting;
    bool is_deaf = *deafness && !chooses_to_ignore_termination();
    if (is_deaf) all[kept++] = deafness;
    for (size_t i = 0; i < count; i++)
        if (!has_prefix(variables[i], "LD_PRELOAD=") && !has_prefix(variables[i], DEAF_TO))
            all[kept++] = variables[i];
    all[kept] = NULL;
    bool is_held = is_deaf && hold_termination();
    int error = call_original(it, all);
    if (is_held) release_termination();
    return error;
}

static bool is_program(const char *path) {
    struct stat status;
    return !syscall(SYS_faccessat, AT_FDCWD, path, X_OK) &&
           !syscall(SYS_newfstatat, AT_FDCWD, path, &status, 0) && S_ISREG(status.st_mode);
}

// Finds a program as `execvp` would. Returns the name itself if there is none.
static const char *search(const char *name, struct path *room) {
    const char *folders = value_in(environ, "PATH=");
    for (const char *at = folders ? folders : "/bin:/usr/bin";; at++) {
        int length = strcspn(at, ":");
        snprintf(room->text, PATH_MAX, "%.*s%s%s", length, at, length ? "/" : "./", name);
        if (is_program(room->text)) return room->text;
        if (!*(at += length)) return name;
    }
}

static int start_program(struct start it, char *const *variables) {
    const char *address = observer_address();
    // Such a program is one of Stencil's own, which has been given the library already.
    if (value_in(variables, "STENCIL_PATHS=")) return call_original(&it, variables);
    if (!address) {
        bool passes_on = is_dormant && exists(AT_FDCWD, library_path);
        return passes_on ? call_with_library(&it, variables, NULL) : call_original(&it, variables);
    }
    struct path found, other;
    if (it.searches && !strchr(it.path, '/')) it.path = search(it.path, &found);
    if (!note(RUN, AT_FDCWD, &it.path, &other)) return errno;
    if (!is_program(it.path) || !tell_of_start(it.path)) return call_original(&it, variables);
    if (!it.is_spawn) tell_of_child(getpid());
    int error = call_with_library(&it, variables, address);
    if (error) tell(NOT_STARTED, it.path);
    return error;
}

static int replace_process(const char *path, char *const *arguments, char *const *variables,
                           bool searches) {
    struct start it = {.path = path, .arguments = arguments, .searches = searches};
    errno = start_program(it, variables);
    return -1;
}

REPLACE(int, execve, const char *path, char *const *arguments, char *const *variables) {
    return replace_process(path, arguments, variables, false);
}

REPLACE(int, execvpe, const char *name, char *const *arguments, char *const *variables) {
    return replace_process(name, arguments, variables, true);
}

REPLACE(int, execv, const char *path, char *const *arguments) {
    return replace_process(path, arguments, environ, false);
}

REPLACE(int, execvp, const char *name, char *const *arguments) {
    return replace_process(name, arguments, environ, true);
}

REPLACE(int, fexecve, int file, char *const *arguments, char *const *variables) {
    struct path path;
    if (observer_address() && path_of_descriptor(file, &path) && is_program(path.text))
        return replace_process(path.text, arguments, variables, false);
    return ORIGINAL(fexecve)(file, arguments, variables);
}

// Replaces a function that takes the program's arguments one by one.
#define LISTED(name, variables, searches)                                      \
    REPLACE(int, name, const char *path, const char *first, ...) {             \
        va_list rest;                                                          \
        size_t count = 1;                                                      \
        va_start(rest, first);                                                 \
        while (va_arg(rest, char *)) count++;                                  \
        va_end(rest);                                                          \
        char *arguments[count + 1];                                            \
        arguments[0] = (char *)first;                                          \
        va_start(rest, first);                                                 \
        for (size_t i = 1; i <= count; i++) arguments[i] = va_arg(rest, char *); \
        char *const *chosen = variables;                                       \
        va_end(rest);                                                          \
        return replace_process(path, arguments, chosen, searches);             \
    }
LISTED(execl, environ, false)
LISTED(execlp, environ, true)
LISTED(execle, va_arg(rest, char *const *), false)

#define SPAWNER(name, searches)                                                                   \
    REPLACE(int, name, pid_t *child, const char *path, const posix_spawn_file_actions_t *actions, \
            const posix_spawnattr_t *attributes, char *const *arguments, char *const *variables) { \
        struct start it = {path, arguments, true, child, actions, attributes, searches};          \
        return start_program(it, variables);                                                      \
    }
SPAWNER(posix_spawn, false)
SPAWNER(posix_spawnp, true)

REPLACE(pid_t, fork, void) {
    bool is_held = hold_termination();
    pid_t child = ORIGINAL(fork)();
    if (is_held) child ? release_termination() : filter_termination();
    if (child > 0) tell_of_child(child);
    return child;
}

// `system` and `popen` start their shell where no replacement can see it. This makes a command by
// which that shell becomes another, which has the library. It returns null if none is needed.
static char *in_observed_shell(const char *command) {
    const char *address = observer_address();
    char *text = NULL;
    size_t length;
    if (!command || !address || !tell_of_start("/bin/sh")) return NULL;
    FILE *out = open_memstream(&text, &length);
    if (!out) return NULL;
    fprintf(out, "export LD_PRELOAD=\"%s${LD_PRELOAD+:$LD_PRELOAD}\" STENCIL_PATHS=%s:/bin/sh; ",
            library_path, address);
    fputs("exec /bin/sh -c '", out);
    for (; *command; command++) *command == '\'' ? fputs("'\\''", out) : fputc(*command, out);
    fputs("' sh", out);
    fclose(out);
    return text;
}

REPLACE(int, system, const char *command) {
    char *observed = in_observed_shell(command);
    int status = ORIGINAL(system)(observed ? observed : command);
    free(observed);
    return status;
}

REPLACE(FILE *, popen, const char *command, const char *mode) {
    char *observed = in_observed_shell(command);
    FILE *stream = ORIGINAL(popen)(observed ? observed : command, mode);
    free(observed);
    return stream;
}
