//! `stencil worker`, which only a node runs.

use std::sync::Arc;

use stencil_kernels::Loader;
use stencil_model::{Iteration, PartitionId};
use stencil_net::{Access, Role};
use stencil_node::{Scoreboard, Supervised};
use stencil_protocol::JobId;
use stencil_worker::{Config, TaskObserver};

use crate::{Context, Error, Result, host, logging, timeouts};

#[derive(clap::Args)]
pub(crate) struct Args {
    /// The worker's name, for process listings. Its settings come on standard input
    name: String,
}

struct Observer(Scoreboard);

impl TaskObserver for Observer {
    fn begin(&self, core: usize, job: JobId, kernel: &str, partition: PartitionId, at: Iteration) {
        self.0.begin(core, job, kernel, partition, at);
    }

    fn end(&self, core: usize) {
        self.0.end(core);
    }
}

pub(crate) fn run(args: Args, context: &Context) -> Result<()> {
    let Supervised { setup, leader, scoreboard, sample } =
        Supervised::attach().map_err(|error| {
            let fix = "workers are started by `stencil node`";
            Error::bad_input(format!("worker {} has no node ({error}); {fix}", args.name))
        })?;
    // A worker that cannot write its log, as on a full disk, still runs.
    if logging::to_folder(&setup.data_dir, &format!("worker-{}", setup.name.index), false).is_err()
    {
        logging::to_terminal();
    }
    stencil_kernels::list_copies_in(&setup.data_dir);
    let config = Config {
        name: setup.name,
        incarnation: setup.incarnation,
        cores: setup.cores,
        cpus: setup.cpus,
        memory_bytes: setup.memory_bytes,
        listen: setup.listen,
        advertise: setup.advertise,
        access: Access::load_from(&setup.cluster_dir, Role::Cluster)?,
        timeouts: timeouts::read(&setup.cluster_dir)?,
        loader: Arc::new(Loader::for_worker(context.kernels.clone())),
        leader,
        sample,
        observer: Arc::new(Observer(scoreboard)),
    };
    // A copy of a cluster has its id, but other controllers.
    if let Ok(controllers) = crate::folder::read_controllers(&setup.cluster_dir) {
        let id = config.access.cluster_id();
        stencil_kernels::mark_copies_as_of(&format!("{id} {controllers:?}"));
    }
    host::runtime()?.block_on(stencil_worker::serve(config)).map_err(Error::failed)
}
