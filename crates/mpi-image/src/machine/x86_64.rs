//! All that depends on the processor's instructions.

use std::arch::x86_64::{__cpuid, __cpuid_count};
use std::arch::{asm, is_x86_feature_detected, naked_asm};
use std::collections::BTreeSet;

use crate::Processor;
use crate::restore::Step;

pub const IS_SUPPORTED: bool = true;

pub fn processor() -> Processor {
    macro_rules! detected {
        ($($name:tt)*) => { [$(is_x86_feature_detected!($name).then_some($name)),*] };
    }
    let names = detected!(
        "sse3" "ssse3" "sse4.1" "sse4.2" "sse4a" "popcnt" "lzcnt" "movbe" "bmi1" "bmi2" "adx" "tbm"
        "f16c" "fma" "avx" "avx2" "avxvnni" "avxifma" "avx512f" "avx512cd" "avx512er" "avx512bw"
        "avx512dq" "avx512vl" "avx512ifma" "avx512vbmi" "avx512vbmi2" "avx512vnni" "avx512bitalg"
        "avx512vpopcntdq" "avx512bf16" "avx512fp16" "aes" "vaes" "pclmulqdq" "vpclmulqdq" "gfni"
        "sha" "rtm" "xsave" "xsavec"
    );
    let mut instructions = BTreeSet::from_iter(names.into_iter().flatten().map(String::from));
    if is_x86_feature_detected!("xsave") {
        // The dynamic linker notes at the start how much room the registers need.
        instructions.insert(format!("{} bytes of registers", __cpuid_count(0xd, 0).ebx));
    }
    let leaf = __cpuid(0);
    let maker = [leaf.ebx, leaf.edx, leaf.ecx].map(u32::to_le_bytes);
    Processor { maker: String::from_utf8_lossy(maker.as_flattened()).into(), instructions }
}

pub fn thread_pointer() -> usize {
    let pointer;
    // SAFETY: the ABI has a thread's control block begin with its own address.
    unsafe { asm!("mov {}, fs:0", out(reg) pointer, options(nostack, readonly, preserves_flags)) };
    pointer
}

pub fn set_thread_pointer(pointer: usize) -> Step {
    const ARCH_SET_FS: usize = 0x1002;
    Step::new(libc::SYS_arch_prctl, &[ARCH_SET_FS, pointer], 0)
}

/// Pushes the registers and floating-point modes, gives `write` the stack pointer, and returns 0.
/// When the [`interpreter`] resumes that stack, it returns the address of the handover.
pub fn suspend(mut write: &mut dyn FnMut(usize)) -> usize {
    extern "C" fn call(write: &mut &mut dyn FnMut(usize), stack_pointer: usize) {
        write(stack_pointer);
    }

    #[unsafe(naked)]
    extern "C" fn push_and_call(write: &mut &mut dyn FnMut(usize)) -> usize {
        naked_asm!(
            "push rbp; push rbx; push r12; push r13; push r14; push r15",
            "sub rsp, 520; fxsave64 [rsp]",
            // It is pushed twice to keep the stack aligned.
            "lea rax, [rip + 2f]; push rax; push rax",
            "mov rsi, rsp; call {call}",
            "xor eax, eax; pop rcx",
            "2: pop rcx",
            "fxrstor64 [rsp]; add rsp, 520",
            "pop r15; pop r14; pop r13; pop r12; pop rbx; pop rbp",
            "ret",
            call = sym call,
        )
    }
    push_and_call(&mut write)
}

/// The code of `fn(steps, count, stack_pointer, handover, message, message_len) -> !`, which runs at
/// any address and uses no stack. If a step fails, it prints the message and exits.
pub fn interpreter() -> &'static [u8] {
    let (start, end): (*const u8, *const u8);
    // SAFETY: it jumps over the code, and takes only its bounds.
    unsafe {
        asm!(
            "lea {start}, [rip + 2f]; lea {end}, [rip + 5f]; jmp 5f",
            "2: mov rbx, rdi; mov rbp, rsi; mov r12, rdx; mov r13, rcx; mov r14, r8; mov r15, r9",
            "3: mov rax, [rbx]; mov rdi, [rbx + 8]; mov rsi, [rbx + 16]; mov rdx, [rbx + 24]",
            "mov r10, [rbx + 32]; mov r8, [rbx + 40]; mov r9, [rbx + 48]; syscall",
            "cmp rax, [rbx + 56]; jne 4f",
            "add rbx, 64; dec rbp; jnz 3b",
            "mov rsp, r12; mov rax, r13; ret",
            "4: mov eax, {write}; mov edi, 2; mov rsi, r14; mov rdx, r15; syscall",
            "mov eax, {exit}; mov edi, 70; syscall",
            "5:",
            start = out(reg) start,
            end = out(reg) end,
            write = const libc::SYS_write,
            exit = const libc::SYS_exit_group,
            options(nostack, nomem, preserves_flags),
        );
        std::slice::from_raw_parts(start, end.offset_from_unsigned(start))
    }
}

/// `mov rax, target; jmp rax`
pub fn jump_to(target: usize) -> Vec<u8> {
    [&[0x48, 0xb8][..], &target.to_le_bytes(), &[0xff, 0xe0]].concat()
}

/// `mov eax, number; syscall; ret`
pub fn system_call(number: libc::c_long) -> Vec<u8> {
    [&[0xb8][..], &(number as u32).to_le_bytes(), &[0x0f, 0x05, 0xc3]].concat()
}

/// The vDSO's functions, and the system call that does the work of each.
pub const VDSO_FUNCTIONS: [(&std::ffi::CStr, libc::c_long); 6] = [
    (c"__vdso_clock_gettime", libc::SYS_clock_gettime),
    (c"__vdso_clock_getres", libc::SYS_clock_getres),
    (c"__vdso_gettimeofday", libc::SYS_gettimeofday),
    (c"__vdso_time", libc::SYS_time),
    (c"__vdso_getcpu", libc::SYS_getcpu),
    (c"__vdso_getrandom", libc::SYS_getrandom),
];
