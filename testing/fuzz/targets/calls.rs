#![no_main]
libfuzzer_sys::fuzz_target!(|input: &[u8]| stencil_paths::fuzzing::calls(input));
