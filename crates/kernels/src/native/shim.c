// Replacements for parts of the C library that need to know which instance calls them, on any thread.
// An instance that imports one has its own copy of this file. `own_NAME` takes the place of `NAME`.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <math.h>

int own_signgam;

double own_lgamma(double x) { return lgamma_r(x, &own_signgam); }
float own_lgammaf(float x) { return lgammaf_r(x, &own_signgam); }
long double own_lgammal(long double x) { return lgammal_r(x, &own_signgam); }
double own_gamma(double x) { return own_lgamma(x); }
float own_gammaf(float x) { return own_lgammaf(x); }
long double own_gammal(long double x) { return own_lgammal(x); }

struct request {
    const char *name;
    int flags;
};

struct lookup {
    void *handle;
    const char *name;
};

struct {
    const void *plugins;
    struct request (*substitute)(const void *plugins, struct request request, void *caller);
    struct lookup (*redirect)(const void *plugins, struct lookup lookup);
    const char *(*original)(const void *plugins, const char *path);
} loader;

// This and the next must end in tail calls, since the originals search on behalf of their callers.
void *own_dlopen(const char *name, int flags) {
    struct request request = {name, flags};
    request = loader.substitute(loader.plugins, request, __builtin_return_address(0));
    return dlopen(request.name, request.flags);
}

void *own_dlsym(void *handle, const char *name) {
    struct lookup lookup = loader.redirect(loader.plugins, (struct lookup){handle, name});
    return dlsym(lookup.handle, lookup.name);
}

int own_dladdr(const void *address, Dl_info *info) {
    int found = dladdr(address, info);
    if (found && info->dli_fname) info->dli_fname = loader.original(loader.plugins, info->dli_fname);
    return found;
}
