// Lets SIGTERM work in the programs of a node that was started with that signal ignored.
//
// A batch system announces a preemption by sending it to every process. A program that died of that
// could leave its task with half a result, so it is dropped if it comes from one of the processes
// above the node. The node names those in `STENCIL_DEAF_TO`. Any other has its usual effect.
#include "internal.h"

#include <signal.h>

DECLARE(int, sigaction, int, const struct sigaction *, struct sigaction *);
DECLARE(sighandler_t, signal, int, sighandler_t);

char deafness[DEAFNESS_MAX];
static bool is_filtering;
// What the program takes to be its action.
static struct sigaction wanted;

static bool is_above_the_node(pid_t sender) {
    for (char *at = strchr(deafness, '='); at && *at;)
        if (strtol(at + 1, &at, 10) == sender) return true;
    return false;
}

static void filter(int number, siginfo_t *details, void *context) {
    if (details->si_code == SI_USER && is_above_the_node(details->si_pid)) return;
    struct sigaction action = wanted;
    if (action.sa_flags & SA_RESETHAND) wanted.sa_handler = SIG_DFL;
    if (action.sa_handler == SIG_DFL) {
        ORIGINAL(sigaction)(number, &action, NULL);
        raise(number);
    } else if (action.sa_handler != SIG_IGN) {
        action.sa_flags & SA_SIGINFO ? action.sa_sigaction(number, details, context)
                                     : action.sa_handler(number);
    }
}

static int adopt(struct sigaction action) {
    wanted = action;
    if (action.sa_handler == SIG_DFL) action.sa_flags |= SA_RESTART;
    if (action.sa_handler != SIG_IGN) {
        action.sa_sigaction = filter;
        action.sa_flags = (action.sa_flags | SA_SIGINFO) & ~SA_RESETHAND;
    }
    return ORIGINAL(sigaction)(SIGTERM, &action, NULL);
}

int replaced_sigaction(int number, const struct sigaction *action, struct sigaction *old) {
    if (number != SIGTERM || !is_filtering || is_borrowing_memory())
        return ORIGINAL(sigaction)(number, action, old);
    struct sigaction before = wanted;
    if (action && adopt(*action)) return -1;
    if (old) *old = before;
    return 0;
}

sighandler_t replaced_signal(int number, sighandler_t handler) {
    if (number != SIGTERM || !is_filtering) return ORIGINAL(signal)(number, handler);
    struct sigaction action = {.sa_handler = handler, .sa_flags = SA_RESTART}, old;
    return replaced_sigaction(number, &action, &old) ? SIG_ERR : old.sa_handler;
}

// Returns whether the signal was blocked before.
static bool set_mask(int how) {
    sigset_t only, before;
    sigemptyset(&only);
    sigaddset(&only, SIGTERM);
    pthread_sigmask(how, &only, &before);
    return sigismember(&before, SIGTERM);
}

bool hold_termination(void) { return *deafness && observer_address() && !set_mask(SIG_BLOCK); }

void release_termination(void) { set_mask(SIG_UNBLOCK); }

void filter_termination(void) {
    if (!is_filtering && !ORIGINAL(sigaction)(SIGTERM, NULL, &wanted)) {
        if (wanted.sa_handler == SIG_IGN) wanted.sa_handler = SIG_DFL;
        is_filtering = !adopt(wanted);
    }
    release_termination();
}

bool chooses_to_ignore_termination(void) { return is_filtering && wanted.sa_handler == SIG_IGN; }
