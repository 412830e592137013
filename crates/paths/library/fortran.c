// Finds how to flush gfortran's units, and makes its `position="append"` really append. By itself
// that only seeks to the end, so two processes would overwrite each other's lines.
#include "internal.h"

#include <dlfcn.h>
#include <strings.h>

// The start of the parameters of an `open` statement, as gfortran has passed them since version 8.
struct open_statement {
    int32_t flags, unit;
    const char *source;
    int32_t line;
    size_t message_length;
    char *message;
    int32_t *error;
    int64_t record_length;
    size_t file_length;
    const char *file, *status;
    size_t status_length, access_length;
    const char *access, *form;
    size_t form_length, blank_length;
    const char *blank, *position;
    size_t position_length;
};

enum { HAS_ACCESS = 1 << 10, HAS_FORM = 1 << 11, HAS_POSITION = 1 << 13 };

__thread struct fortran_opening fortran_opening;

static bool says(const char *text, size_t length, const char *word) {
    return length >= strlen(word) && !strncasecmp(text, word, strlen(word));
}

// An unformatted record is finished by going back to its start, so only text can be a log.
static bool appends_text(const struct open_statement *it) {
    size_t access_length = it->flags & HAS_ACCESS ? it->access_length : 0;
    bool is_text = it->flags & HAS_FORM ? says(it->form, it->form_length, "formatted")
                                        : !says(it->access, access_length, "stream");
    bool is_at_end = it->flags & HAS_POSITION && says(it->position, it->position_length, "append");
    return is_text && (is_at_end || says(it->access, access_length, "append"));
}

REPLACE(void, _gfortran_st_open, struct open_statement *statement) {
    void *scope =
        scope_of(__builtin_return_address(0), "_gfortran_st_open", replaced__gfortran_st_open);
    void (*original)(struct open_statement *) = dlsym(scope, "_gfortran_st_open");
    if (observer_address()) {
        void *flush = dlvsym(scope, "_gfortran_flush_i4", "GFORTRAN_8");
        bool is_sequential = !(statement->flags & HAS_ACCESS) ||
                             says(statement->access, statement->access_length, "sequential");
        fortran_opening = (struct fortran_opening){flush, flush && appends_text(statement),
                                                   flush && is_sequential, &statement->unit};
    }
    original(statement);
    fortran_opening = (struct fortran_opening){0};
}
