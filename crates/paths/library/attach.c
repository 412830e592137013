// Serves a process that did not preload this library, such as a script that runs native kernels
// itself, by pointing the imports of its loaded libraries at the replacements.
#include "internal.h"

#include <link.h>
#include <sys/mman.h>

#if defined(__x86_64__)
enum { CALL = R_X86_64_JUMP_SLOT, ADDRESS = R_X86_64_GLOB_DAT };
#elif defined(__aarch64__)
enum { CALL = R_AARCH64_JUMP_SLOT, ADDRESS = R_AARCH64_GLOB_DAT };
#elif defined(__powerpc64__)
enum { CALL = R_PPC64_JMP_SLOT, ADDRESS = R_PPC64_GLOB_DAT };
#else
#error "Name this processor's relocations for imported functions here."
#endif

extern struct replacement __start_replacements[], __stop_replacements[];

// What is needed of one loaded file.
struct object {
    uintptr_t base, protected_start, protected_end;
    // The values in its dynamic section, by their tags.
    uintptr_t values[DT_NUM];
};

// The loader has made most such addresses absolute, but not those of the kernel's own library.
static void *address_in(const struct object *it, int tag) {
    return (void *)(it->values[tag] + (it->values[tag] < it->base ? it->base : 0));
}

static void *replacement_for(const char *name) {
    for (struct replacement *it = __start_replacements; it < __stop_replacements; it++)
        if (it->name[0] == name[0] && !strcmp(it->name, name)) return it->function;
    return NULL;
}

static void set_import(const struct object *it, uintptr_t slot, void *function) {
    size_t page_bytes = getpagesize();
    void *page = (void *)(slot / page_bytes * page_bytes);
    bool is_protected = slot >= it->protected_start && slot < it->protected_end / page_bytes * page_bytes;
    if (is_protected && mprotect(page, page_bytes, PROT_READ | PROT_WRITE)) return;
    *(void **)slot = function;
    if (is_protected) mprotect(page, page_bytes, PROT_READ);
}

static void relocate(const struct object *it, int table_tag, int size_tag) {
    const Elf64_Rela *entries = address_in(it, table_tag);
    const Elf64_Sym *symbols = address_in(it, DT_SYMTAB);
    const char *names = address_in(it, DT_STRTAB);
    for (size_t i = 0; i < it->values[size_tag] / sizeof *entries; i++) {
        int type = ELF64_R_TYPE(entries[i].r_info);
        const Elf64_Sym *symbol = &symbols[ELF64_R_SYM(entries[i].r_info)];
        if ((type != CALL && type != ADDRESS) || symbol->st_shndx != SHN_UNDEF) continue;
        void *function = replacement_for(names + symbol->st_name);
        uintptr_t slot = it->base + entries[i].r_offset;
        if (function && *(void **)slot != function) set_import(it, slot, function);
    }
}

static int attach_to(struct dl_phdr_info *loaded, size_t size, void *unused) {
    (void)size, (void)unused;
    struct object it = {.base = loaded->dlpi_addr};
    for (int i = 0; i < loaded->dlpi_phnum; i++) {
        const Elf64_Phdr *segment = &loaded->dlpi_phdr[i];
        uintptr_t start = it.base + segment->p_vaddr;
        if (segment->p_type == PT_GNU_RELRO) {
            it.protected_start = start;
            it.protected_end = start + segment->p_memsz;
        }
        if (segment->p_type != PT_DYNAMIC) continue;
        for (const Elf64_Dyn *entry = (void *)start; entry->d_tag != DT_NULL; entry++)
            if (entry->d_tag < DT_NUM) it.values[entry->d_tag] = entry->d_un.d_val;
    }
    relocate(&it, DT_RELA, DT_RELASZ);
    relocate(&it, DT_JMPREL, DT_PLTRELSZ);
    return 0;
}

// The loader holds a lock meanwhile, so only one thread does this at a time.
EXPORT void stencil_paths_attach(void) { dl_iterate_phdr(attach_to, NULL); }
