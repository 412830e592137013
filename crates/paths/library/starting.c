// Tells a program that a signal ends as it starts from a static one. Neither of them reports.
#include "internal.h"

#include <elf.h>
#include <signal.h>

// The linker gives this library's own header that name.
extern const Elf64_Ehdr __ehdr_start __attribute__((visibility("hidden")));

// As in Linux.
enum { FIRST_LINE_MAX = 256, INTERPRETERS_MAX = 4 };

static bool names_a_loader(int file, const Elf64_Ehdr *header) {
    if (memcmp(header->e_ident, __ehdr_start.e_ident, EI_VERSION) ||
        header->e_machine != __ehdr_start.e_machine)
        return false;
    Elf64_Phdr segment;
    for (int i = 0; i < header->e_phnum; i++) {
        off_t at = header->e_phoff + i * sizeof segment;
        if (syscall(SYS_pread64, file, &segment, sizeof segment, at) != sizeof segment) break;
        if (segment.p_type == PT_INTERP) return true;
    }
    return false;
}

// The loader preloads nothing into such a program.
static bool gains_privileges(int file) {
    struct stat status;
    return syscall(SYS_fstat, file, &status) || status.st_mode & (S_ISUID | S_ISGID) ||
           syscall(SYS_fgetxattr, file, "security.capability", NULL, 0L) >= 0;
}

static bool takes_libraries(const char *path, int interpreters_left) {
    union {
        Elf64_Ehdr header;
        char text[FIRST_LINE_MAX + 1];
    } start;
    memset(&start, 0, sizeof start);
    int file = syscall(SYS_openat, AT_FDCWD, path, O_RDONLY | O_CLOEXEC | O_NONBLOCK);
    if (file < 0) return false;
    syscall(SYS_read, file, &start, (size_t)FIRST_LINE_MAX);
    bool is_dynamic = names_a_loader(file, &start.header) && !gains_privileges(file);
    syscall(SYS_close, file);
    if (strncmp(start.text, "#!", 2)) return is_dynamic;
    char *interpreter = start.text + 2 + strspn(start.text + 2, " \t");
    interpreter[strcspn(interpreter, " \t\n")] = 0;
    return interpreters_left && takes_libraries(interpreter, interpreters_left - 1);
}

bool tell_of_start(const char *path) {
    int saved = errno;
    bool will_report = getuid() == geteuid() && getgid() == getegid() &&
                       exists(AT_FDCWD, library_path) && takes_libraries(path, INTERPRETERS_MAX);
    errno = saved;
    return tell(will_report ? STARTING_DYNAMIC : STARTING, path);
}

// This follows the signal, which must not wait for an observer that may be its stopped target.
static int after_signal(int outcome, int number) {
    bool may_end = number && number != SIGCONT && number != SIGSTOP && number != SIGTSTP &&
                   number != SIGTTIN && number != SIGTTOU;
    if (!outcome && may_end) tell(SIGNALLED, "");
    return outcome;
}

REPLACE(int, kill, pid_t process, int number) {
    return after_signal(ORIGINAL(kill)(process, number), number);
}

REPLACE(int, killpg, pid_t group, int number) {
    return after_signal(ORIGINAL(killpg)(group, number), number);
}
