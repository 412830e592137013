//! `stencil bench`.

use crate::{Context, Result};

#[derive(clap::Subcommand)]
pub(crate) enum Bench {}

impl Bench {
    pub fn run(self, _context: &Context) -> Result<()> {
        match self {}
    }
}
