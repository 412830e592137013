//! What every task of a run needs, in a form that cores can read without the engine.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock};

use stencil_model::{Declaration, Kernel, KernelError, KernelId, KernelLoader, Schema};
use stencil_protocol::{MemberId, Seat};

type Loaded = OnceLock<Result<Arc<dyn Kernel>, KernelError>>;

/// It only grows, so the latest serves every earlier step too. A change makes a copy if a core has it.
#[derive(Clone)]
pub struct Context {
    pub seat: Seat,
    /// The worker's own seat, which is another only for a guest.
    pub host: Seat,
    /// Tells this run from the worker's others. An heir may have had the same seat before.
    pub serial: u64,
    pub schema: Arc<Schema>,
    pub addresses: BTreeMap<MemberId, SocketAddr>,
    kernels: Vec<Arc<Loaded>>,
    loader: Arc<dyn KernelLoader>,
}

impl Context {
    pub fn new(
        seat: Seat,
        host: Seat,
        serial: u64,
        schema: Schema,
        loader: Arc<dyn KernelLoader>,
    ) -> Self {
        let kernels = schema.kernels.iter().map(|_| Arc::default()).collect();
        Self {
            seat,
            host,
            serial,
            schema: Arc::new(schema),
            addresses: BTreeMap::new(),
            kernels,
            loader,
        }
    }

    pub fn declare(&mut self, declaration: Declaration) {
        Arc::make_mut(&mut self.schema).declare(declaration);
        self.kernels.resize_with(self.schema.kernels.len(), Arc::default);
    }

    /// Loads the kernel on first use, which may be slow: call it from a core.
    pub fn kernel(&self, id: KernelId) -> Result<&dyn Kernel, KernelError> {
        let load = || self.loader.load(self.schema.kernel(id), &self.schema);
        self.kernels[id.index()].get_or_init(load).as_deref().map_err(Clone::clone)
    }

    /// The seat of another member of this attempt.
    pub fn seat_of(&self, member: MemberId) -> Seat {
        Seat { member, ..self.seat }
    }
}
