//! Fuzz targets. None may panic, whatever its input.

use crate::wire::Message;

/// A message from the preloaded library.
pub fn calls(input: &[u8]) {
    if let Some(Message::Call(call)) = Message::decode(input) {
        crate::is_exempt(&call.start.join(call.path), call.working_directory);
    }
}

#[test]
fn damaged_calls_cause_no_panic() {
    let seeds =
        ["r/work\0/work\0../a/.b", "a\0\0/usr/lib/site-packages/a", "F12", "L/log", "C\x01"];
    stencil_mangle::check("calls", calls, &seeds.map(Vec::from), 5000);
}
