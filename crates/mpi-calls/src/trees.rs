//! The messages of one collective call.
//!
//! Every reduction has the same order, which depends only on the number of ranks. The first ranks
//! are combined in pairs until a power of two of values is left. Then neighbours are combined in
//! pairs, level by level. For six ranks that is `((0 + 1) + (2 + 3)) + (4 + 5)`.

use std::rc::Rc;

use crate::Result;
use crate::communicator::Communicator;
use crate::layout::Buffer;
use crate::matching::{Envelope, Matcher, Pattern, Receive};
use crate::reduction::Reduction;

/// How many pairs are combined before the number of values is a power of two.
fn first_pairs(ranks: usize) -> usize {
    ranks - (1 << ranks.ilog2())
}

pub(crate) struct Collective<'a> {
    matcher: &'a mut Matcher,
    comm: &'a Communicator,
    envelope: Envelope,
}

impl<'a> Collective<'a> {
    pub fn begin(matcher: &'a mut Matcher, comm: &'a Communicator) -> Self {
        // Such a call sends nothing, and a rank that made no other would never be saved.
        if comm.size() == 1 {
            stencil_mpi_rank::tick();
        }
        Self { matcher, comm, envelope: comm.next_collective() }
    }

    fn send(&mut self, to: usize, data: &[u8]) {
        self.matcher.send(self.comm.members[to], self.envelope, data);
    }

    fn post(&mut self, from: usize, buffer: Option<Buffer>) -> Result<Rc<Receive>> {
        let Envelope { context, tag, .. } = self.envelope;
        self.matcher.post(Pattern { context, tag, stream: Some(self.comm.members[from]) }, buffer)
    }

    fn receive(&mut self, from: usize) -> Result<Vec<u8>> {
        let receive = self.post(from, None)?;
        Ok(self.matcher.wait(&receive)?.1)
    }

    /// Gives every rank the combination of all values, by recursive doubling.
    pub fn combine(
        mut self,
        mut value: Vec<u8>,
        combine: impl Fn(Vec<u8>, Vec<u8>) -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        let (rank, pairs) = (self.comm.rank, first_pairs(self.comm.size()));
        let is_paired = rank < 2 * pairs;
        if is_paired && rank % 2 == 0 {
            self.send(rank + 1, &value);
            return self.receive(rank + 1);
        }
        if is_paired {
            value = combine(self.receive(rank - 1)?, value)?;
        }
        let place = if is_paired { rank / 2 } else { rank - pairs };
        for level in 0..self.comm.size().ilog2() {
            let other = place ^ 1 << level;
            let peer = if other < pairs { 2 * other + 1 } else { other + pairs };
            self.send(peer, &value);
            let theirs = self.receive(peer)?;
            value = if peer < rank { combine(theirs, value) } else { combine(value, theirs) }?;
        }
        if is_paired {
            self.send(rank - 1, &value);
        }
        Ok(value)
    }

    /// Gives each rank the combination of the values up to its own. Each step doubles the stretch
    /// of ranks that a value covers.
    pub fn scan(mut self, reduction: &Reduction) -> Result<Vec<u8>> {
        let (rank, size, mut value) =
            (self.comm.rank, self.comm.size(), reduction.input.pack().into_owned());
        for distance in (0..size.next_power_of_two().ilog2()).map(|level| 1 << level) {
            if rank + distance < size {
                self.send(rank + distance, &value);
            }
            if rank >= distance {
                value = reduction.combine(self.receive(rank - distance)?, value)?;
            }
        }
        Ok(value)
    }

    /// Gives every rank all values, joined in the order of ranks.
    pub fn concatenate(self, value: Vec<u8>) -> Result<Vec<u8>> {
        self.combine(value, |left, right| Ok([left, right].concat()))
    }

    /// Copies the root's buffer to all, down a binomial tree.
    pub fn broadcast(mut self, buffer: &Buffer, root: usize) -> Result {
        let size = self.comm.size();
        let place = (self.comm.rank + size - root) % size;
        let levels = (place | size.next_power_of_two()).trailing_zeros();
        if place != 0 {
            let receive = self.post((place - (1 << levels) + root) % size, Some(buffer.clone()))?;
            Exchange { receives: vec![receive], reduction: None }.wait(self.matcher)?;
        }
        let data = buffer.pack();
        for child in (0..levels).rev().map(|level| place + (1 << level)).filter(|&it| it < size) {
            self.send((child + root) % size, &data);
        }
        Ok(())
    }

    /// Sends each part straight to its rank, before any buffer is written. Nothing is forwarded,
    /// so a non-blocking call completes whatever the other ranks do after they have begun it.
    pub fn exchange(
        mut self,
        sends: impl IntoIterator<Item = (usize, Buffer)>,
        receives: impl IntoIterator<Item = (usize, impl Into<Option<Buffer>>)>,
    ) -> Result<Exchange> {
        sends.into_iter().for_each(|(to, buffer)| self.send(to, &buffer.pack()));
        let receives = receives.into_iter().map(|(from, buffer)| self.post(from, buffer.into()));
        Ok(Exchange { receives: receives.collect::<Result<_>>()?, reduction: None })
    }
}

/// A collective whose sends are done.
pub(crate) struct Exchange {
    receives: Vec<Rc<Receive>>,
    reduction: Option<(Reduction, Buffer)>,
}

impl Exchange {
    /// Has the values that arrive combined into `result`.
    pub fn reduced(self, reduction: Reduction, result: Buffer) -> Self {
        Self { reduction: Some((reduction, result)), ..self }
    }

    pub fn is_done(&self) -> bool {
        self.receives.iter().all(|it| it.is_done())
    }

    pub fn wait(self, matcher: &mut Matcher) -> Result {
        let mut values = Vec::new();
        for receive in &self.receives {
            let (status, data) = matcher.wait(receive)?;
            check_size(status.bytes(), receive.room().unwrap_or(data.len()))?;
            values.push(data);
        }
        let Some((reduction, result)) = self.reduction else { return Ok(()) };
        let mut pairs = first_pairs(values.len());
        while values.len() > 1 {
            let mut rest = std::mem::take(&mut values).into_iter();
            for _ in 0..pairs {
                let [left, right] = [(); 2].map(|()| rest.next().expect("two values for a pair"));
                values.push(reduction.combine(left, right)?);
            }
            values.extend(rest);
            pairs = values.len() / 2;
        }
        result.unpack(&values[0]);
        Ok(())
    }
}

/// In a collective, a rank must receive exactly as much as it expects.
pub(crate) fn check_size(found: usize, expected: usize) -> Result {
    ensure!(found == expected, "this rank expected {expected} bytes, but was sent {found}");
    Ok(())
}
