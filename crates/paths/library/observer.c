// Finds the observer that hears a thread, and exchanges messages with it.
#include "internal.h"

#include <dlfcn.h>
#include <pthread.h>
#include <signal.h>
#include <stddef.h>
#include <sys/socket.h>
#include <sys/un.h>

enum { ADDRESS_MAX = 64 };

// An observer of one thread. The threads that it starts meanwhile share this, so it is never freed.
struct scope {
    char address[ADDRESS_MAX];
    uint64_t owner;
};

bool is_dormant;
char library_path[PATH_MAX];
static char process_address[ADDRESS_MAX];
static pid_t own_pid;
static __thread struct scope *scope;
static __thread bool is_paused;

void *find_original(const char *name) {
    // Before glibc 2.36, `dlsym` gives the obsolete versions of these.
    static const char *const versions[][2] = {
        {"realpath", "GLIBC_2.3"},     {"glob", "GLIBC_2.27"},         {"nftw", "GLIBC_2.3.3"},
        {"posix_spawn", "GLIBC_2.15"}, {"posix_spawnp", "GLIBC_2.15"},
    };
    int saved = errno;
    void *found = NULL;
    for (size_t i = 0; i < sizeof versions / sizeof *versions; i++)
        if (!strcmp(name, versions[i][0])) found = dlvsym(RTLD_NEXT, name, versions[i][1]);
    if (!found) found = dlsym(RTLD_NEXT, name);
    errno = saved;
    return found;
}

// `dlsym` takes a lock and may allocate, which a signal handler or a child of `vfork` must not do.
__attribute__((constructor)) static void find_originals(void) {
    extern struct replacement __start_originals[], __stop_originals[];
    for (struct replacement *it = __start_originals; it < __stop_originals; it++)
        it->function = find_original(it->name);
    dlerror();
}

// AddressSanitizer would otherwise end any program in which it is not the first library.
EXPORT const char *__asan_default_options(void) { return "verify_asan_link_order=0"; }

const char *observer_address(void) {
    if (is_paused) return NULL;
    if (scope && *scope->address) return scope->address;
    return *process_address ? process_address : NULL;
}

uint64_t current_owner(void) { return scope && *scope->address ? scope->owner : 0; }

bool is_borrowing_memory(void) { return getpid() != own_pid; }

bool exists(int folder, const char *path) {
    int saved = errno;
    bool is_there = syscall(SYS_faccessat, folder, path, F_OK) == 0;
    errno = saved;
    return is_there;
}

bool path_of_descriptor(int file, struct path *path) {
    char link[32];
    snprintf(link, sizeof link, "/proc/self/fd/%d", file);
    long length = syscall(SYS_readlinkat, AT_FDCWD, link, path->text, PATH_MAX - 1);
    path->text[length < 0 ? 0 : length] = 0;
    return *path->text == '/';
}

static struct iovec part(const void *start, size_t length) {
    return (struct iovec){(void *)start, length};
}

// Sends one message, and returns the error number in its answer or that of the failure to get one.
// Each message has a connection of its own, since a program may close any descriptor.
static int exchange(struct iovec *parts, size_t count, struct path *other) {
    const char *address = observer_address();
    if (!address) return ECONNREFUSED;
    int connection = socket(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0), error = 0;
    if (connection < 0) return errno;
    struct sockaddr_un name = {.sun_family = AF_UNIX};
    size_t length = strnlen(address, ADDRESS_MAX);
    memcpy(name.sun_path + 1, address, length);
    socklen_t size = offsetof(struct sockaddr_un, sun_path) + 1 + length;
    struct iovec answer[] = {part(&error, sizeof error), part(other, other ? PATH_MAX : 0)};
    struct msghdr sent = {.msg_iov = parts, .msg_iovlen = count};
    struct msghdr received = {.msg_iov = answer, .msg_iovlen = 2};
    // The observer hears nobody else between the connection and its message. So no signal handler
    // may run there, and the thread may not be cancelled, as it could be in the C library's calls.
    sigset_t all, before;
    sigfillset(&all);
    pthread_sigmask(SIG_BLOCK, &all, &before);
    if (TEMP_FAILURE_RETRY(syscall(SYS_connect, connection, &name, size)) < 0 ||
        TEMP_FAILURE_RETRY(syscall(SYS_sendmsg, connection, &sent, MSG_NOSIGNAL)) < 0)
        error = errno;
    pthread_sigmask(SIG_SETMASK, &before, NULL);
    if (!error) {
        // Linux can report the end of a connection ahead of an answer that came just before it.
        // The next read then gives that answer, and never waits.
        long answered = 0;
        for (int reads = 0; reads < 2 && !answered; reads++)
            answered = TEMP_FAILURE_RETRY(syscall(SYS_recvmsg, connection, &received, 0));
        if (answered <= 0) error = answered ? errno : ECONNRESET;
    }
    syscall(SYS_close, connection);
    return error;
}

bool is_observer_required(void) {
    const char *address = observer_address();
    return address && strstr(address, "-required");
}

// Whether a cluster's task may keep data there, which it may not update.
static bool may_be_packages_data(const char *path) {
    const char *ending = strrchr(path, '.');
    return strstr(path, "-packages/") && !strstr(path, "/__pycache__") &&
           !(ending && (!strcmp(ending, ".py") || !strcmp(ending, ".so"))) && is_observer_required();
}

// The observer would ignore these too. Leaving them out here keeps Python's imports quick.
static bool is_plainly_exempt(const char *path) {
    return !strncmp(path, "/proc/", 6) || !strncmp(path, "/sys/", 5) ||
           (*path == '/' && strstr(path, "/lib/python3") && !may_be_packages_data(path));
}

// A program may outlive its observer, unless the address says otherwise.
static bool is_allowed(int error) {
    bool is_lost = error == ECONNREFUSED || error == ECONNRESET || error == EPIPE;
    return !error || (is_lost && !is_observer_required());
}

bool note(enum kind kind, int folder, const char **path, struct path *room) {
    const char *name = *path, *address = observer_address();
    if (!address || !name || !*name || (kind != RUN && is_plainly_exempt(name)))
        return true;
    int saved = errno;
    struct path here, start, other;
    if (syscall(SYS_getcwd, here.text, PATH_MAX) < 0) *here.text = 0;
    const char *base = *name == '/' ? "" : here.text;
    if (*name != '/' && folder != AT_FDCWD) {
        path_of_descriptor(folder, &start);
        base = start.text;
    }
    char letter = kind;
    struct iovec parts[] = {part(&letter, 1), part(here.text, strlen(here.text) + 1),
                            part(base, strlen(base) + 1), part(name, strnlen(name, PATH_MAX))};
    *other.text = 0;
    int error = exchange(parts, 4, &other);
    if (*other.text) *path = strcpy(room->text, other.text);
    bool may_go_on = is_allowed(error);
    errno = may_go_on ? saved : error;
    return may_go_on;
}

static int send_text(enum kind kind, const char *text, size_t length) {
    char letter = kind;
    struct iovec parts[] = {part(&letter, 1), part(text, length)};
    int saved = errno, error = exchange(parts, 2, NULL);
    errno = saved;
    return error;
}

bool tell(enum kind kind, const char *text) { return !send_text(kind, text, strlen(text)); }

bool is_denied(enum kind kind, const char *text) {
    return send_text(kind, text, strlen(text)) == ENOMSG;
}

struct thread_start {
    void *(*function)(void *);
    void *argument;
    struct scope *scope;
};

static void *start_in_scope(void *given) {
    struct thread_start start = *(struct thread_start *)given;
    free(given);
    scope = start.scope;
    return start.function(start.argument);
}

REPLACE(int, pthread_create, pthread_t *thread, const pthread_attr_t *attributes,
        void *(*function)(void *), void *argument) {
    if (!scope || !*scope->address)
        return ORIGINAL(pthread_create)(thread, attributes, function, argument);
    struct thread_start *start = malloc(sizeof *start);
    if (!start) return EAGAIN;
    *start = (struct thread_start){function, argument, scope};
    int error = ORIGINAL(pthread_create)(thread, attributes, start_in_scope, start);
    if (error) free(start);
    return error;
}

// The functions below are described in `../src/library.rs`.

EXPORT void stencil_paths_wake(const char *library) {
    snprintf(library_path, sizeof library_path, "%s", library);
    is_dormant = false;
}

EXPORT void stencil_paths_observe_process(const char *address) {
    snprintf(process_address, ADDRESS_MAX, "%s", address);
}

EXPORT bool stencil_paths_observe_thread(const char *address, uint64_t owner) {
    if (!scope && !(scope = calloc(1, sizeof *scope))) abort();
    memcpy(scope->address, address, strnlen(address, ADDRESS_MAX - 1) + 1);
    scope->owner = owner;
    fortran_opening = (struct fortran_opening){0};
    bool was_paused = is_paused;
    is_paused = false;
    return was_paused;
}

EXPORT void stencil_paths_leave_thread(bool was_paused) {
    if (scope) *scope->address = 0;
    is_paused = was_paused;
}

EXPORT bool stencil_paths_set_paused(bool is_now_paused) {
    bool was_paused = is_paused;
    is_paused = is_now_paused;
    return was_paused;
}

EXPORT int stencil_paths_send(const char *message, size_t length) {
    bool was_paused = stencil_paths_set_paused(false);
    int error = send_text(MESSAGE, message, length);
    is_paused = was_paused;
    return error;
}

static void take_own_pid(void) { own_pid = getpid(); }

// This does not use `getenv`, since a shell may define its own.
static char **find_variable(const char *prefix) {
    for (char **at = environ; at && *at; at++)
        if (!strncmp(*at, prefix, strlen(prefix))) return at;
    return NULL;
}

static void remove_variable(char **at) {
    while ((at[0] = at[1])) at++;
}

// Takes this library out of the environment, so that the process sees the one that it was meant to.
static void leave_environment(char **preload) {
    char *value = strchr(*preload, '=') + 1;
    size_t length = strcspn(value, ":");
    snprintf(library_path, sizeof library_path, "%.*s", (int)length, value);
    size_t whole = strlen(value), rest = value[length] ? whole - length - 1 : 0;
    if (!value[length]) return remove_variable(preload);
    memmove(value, value + length + 1, rest);
    // The old end would look like another variable in `/proc/self/environ`.
    memset(value + rest, 0, whole - rest);
}

// `STENCIL_PATHS` is empty in a dormant process, and otherwise has the form `address:program`.
__attribute__((constructor)) static void start(void) {
    take_own_pid();
    pthread_atfork(NULL, NULL, take_own_pid);
    char **setting = find_variable("STENCIL_PATHS=");
    if (!setting || !find_variable("LD_PRELOAD=/proc/")) return;
    const char *value = strchr(*setting, '=') + 1, *colon = strchr(value, ':');
    remove_variable(setting);
    leave_environment(find_variable("LD_PRELOAD=/proc/"));
    is_dormant = !colon;
    char **deaf_to = find_variable(DEAF_TO);
    if (deaf_to) snprintf(deafness, DEAFNESS_MAX, "%s", *deaf_to);
    if (is_dormant) return;
    if (deaf_to) filter_termination();
    snprintf(process_address, ADDRESS_MAX, "%.*s", (int)(colon - value), value);
    tell(STARTED, colon + 1);
}
