//! Tells the node that runs a submitted driver that its job has refused it.

use std::fs::File;
use std::io::Write;
use std::sync::Once;

use stencil_protocol::node::DriverRefusal;

/// If a node has started this driver, it will not take the driver's failure for a verdict on the job.
/// Only the first call in a process counts, so the node's pipe never fills.
pub fn report_refusal(refusal: DriverRefusal) {
    static REPORTED: Once = Once::new();
    let Some(path) = std::env::var_os(DriverRefusal::PIPE_VARIABLE) else { return };
    REPORTED.call_once(|| {
        // A pipe that is opened for reading too does not wait for a reader.
        let pipe = File::options().read(true).write(true).open(path);
        _ = pipe.and_then(|mut pipe| pipe.write_all(&[refusal as u8]));
    });
}
