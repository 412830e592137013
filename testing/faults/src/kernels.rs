//! Kernels that only the labs' workers have.

use stencil_client::model::{Registry, Task};
use stencil_programs::InputMonitor;

/// Contributes a random number to its one reduction, and so is not deterministic.
pub const FICKLE: &str = "fickle";
/// Writes a word in every page of its one field, sleeps for its parameter's microseconds, and is an
/// [`InputMonitor`] with the seed 0.
pub const BALLAST: &str = "ballast";

/// These kernels, and the [faulty](crate::faulty) one.
pub fn registry() -> Registry {
    let mut kernels = Registry::default();
    crate::faulty::register(&mut kernels);
    kernels.add(FICKLE, |task: &mut Task<'_>| {
        task.reductions[0].add(rand::random());
        Ok(())
    });
    kernels.add_configured(BALLAST, |_| {
        let input_monitor = InputMonitor::new(0);
        Ok(move |task: &mut Task<'_>| {
            input_monitor.see(task.iteration);
            let words = task.writes[0].as_mut_slice::<u64>().iter_mut();
            words.step_by(512).for_each(|word| *word += 1);
            std::thread::sleep(std::time::Duration::from_micros(task.params[0].u64()));
            Ok(())
        })
    });
    kernels
}
