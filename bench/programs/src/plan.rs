//! What a program does in each iteration. It is drawn once, so that its blocks recur.

use rand::RngExt;
use rand::seq::IndexedRandom;
use stencil_client::model::{Arithmetic, Layout, Reduce, Schema, Tiled};
use stencil_client::{FieldRef, Launch};

use crate::stamp::{Random, SUBSETS, keeps_messages, subset_of};
use crate::world::{World, can_share_launch};

/// How many of the latest values a program can still use.
pub const VALUES_KEPT: usize = 12;

pub enum Action {
    /// With these parameters after the versions.
    Launch(Box<Launch>, Vec<Source>),
    Compute(Arithmetic, [Source; 2]),
    /// Repeats until the newest value is negative, but at most this often.
    Loop(Vec<Action>, u32),
    /// The workers take one way or the other, by whether the value of this age is negative.
    When(usize, [Vec<Action>; 2]),
    /// Leaves the loop that is so many further out than the innermost, if the value of this age is
    /// negative.
    Break(usize, usize),
    /// Records the value of this age in a history of this many slots.
    Record(usize, u32),
    /// Only in iterations that leave this remainder, of this period.
    Every(u64, u64, Vec<Action>),
    /// Reads the value of this age, and takes one way or the other.
    Branch(usize, [Vec<Action>; 2]),
    /// Everywhere, or in the field's subset.
    Upload(FieldRef, bool),
    /// Everywhere, or in a few partitions.
    Fetch(FieldRef, bool),
    Edit,
    /// Declares another field, and sometimes another graph, and uses them.
    Grow,
    Wait,
}

#[derive(Clone, Copy)]
pub enum Source {
    /// A new literal each time.
    Literal,
    /// The value of this age, unread.
    Value(usize),
}

impl Action {
    /// Adds to `fields` those that a loop over this would write.
    pub fn collect_writes(&self, fields: &mut Vec<FieldRef>) {
        match self {
            Self::Launch(launch, _) => fields.extend(&launch.writes),
            Self::Loop(body, _) => body.iter().for_each(|action| action.collect_writes(fields)),
            Self::When(_, ways) => ways.iter().flatten().for_each(|it| it.collect_writes(fields)),
            _ => {}
        }
    }
}

pub struct Planner<'a> {
    pub world: &'a World,
    pub schema: &'a Schema,
    pub random: &'a mut Random,
    pub has_branches: bool,
}

impl Planner<'_> {
    pub fn iteration(&mut self) -> Vec<Action> {
        // A third of the programs never wait for an answer, so that they run far ahead.
        let may_wait = self.random.random_ratio(2, 3);
        let mut actions = self.work(0);
        if self.has_branches {
            actions.push(Action::Loop(self.work(1), 4));
            actions.extend(self.work(0));
        }
        for _ in 0..self.random.random_range(0..6) {
            let at = self.random.random_range(0..=actions.len());
            actions.insert(at, self.variation(may_wait));
        }
        actions
    }

    fn variation(&mut self, may_wait: bool) -> Action {
        let (field, is_partial) = (self.pick(&self.world.fields), self.random.random());
        let actions = match self.random.random_range(0..if may_wait { 13 } else { 8 }) {
            0..3 => self.work(0),
            3 | 4 => vec![Action::Upload(field, is_partial)],
            5 | 6 => vec![Action::Edit],
            7 => return Action::Every(self.random.random_range(0..11), 11, vec![Action::Grow]),
            8 | 9 => vec![Action::Fetch(field, is_partial)],
            10 => vec![Action::Wait],
            _ => return Action::Branch(self.age(), [self.work(0), self.work(0)]),
        };
        let period = self.pick(&[1, 2, 2, 3, 5, 7]);
        Action::Every(self.random.random_range(0..period), period, actions)
    }

    /// Actions that cut no block, to go inside `depth` loops and branches.
    fn work(&mut self, depth: u32) -> Vec<Action> {
        use Arithmetic::*;
        let all =
            [Copy, Add, Subtract, Multiply, Divide, Min, Max, Abs, Sqrt, Less, LessOrEqual, Equal];
        let count = self.random.random_range(1..=if depth == 0 { 4 } else { 3 });
        let kinds = if self.has_branches { 14 } else { 8 };
        let action = |_| match self.random.random_range(0..kinds) {
            8 | 9 if depth < 3 => Action::When(self.age(), [0; 2].map(|_| self.work(depth + 1))),
            10 if depth < 3 => Action::Loop(self.work(depth + 1), self.random.random_range(1..=4)),
            11 | 12 if depth > 0 => Action::Break(self.pick(&[0, 0, 1]), self.age()),
            13 if depth > 0 => Action::Record(self.age(), self.random.random_range(0..5)),
            0 if depth < 2 => Action::Loop(self.work(depth + 1), self.random.random_range(1..=4)),
            1 => Action::Compute(self.pick(&all), [self.source(), self.source()]),
            _ => self.launch(),
        };
        (0..count).map(action).collect()
    }

    fn launch(&mut self) -> Action {
        let mut launch = Launch::new(self.world.kernel);
        let subset = self.random.random_ratio(1, 4).then(|| self.random.random_range(0..SUBSETS));
        launch.over = subset.map(|subset| self.world.subsets[subset]);
        for &field in &self.world.fields {
            let may_write = subset.is_none_or(|subset| subset == subset_of(field.id()));
            let role = self.random.random_range(0..5);
            let mut listed = launch.reads.iter().chain(&launch.writes);
            let fits = listed.all(|&other| can_share_launch(self.schema, field, other));
            match role {
                _ if !fits => {}
                0 | 1 if may_write => launch.writes.push(field),
                0..4 => launch.reads.push(field),
                _ => {}
            }
            for &topology in &self.world.topologies {
                let may_see = match self.schema.field(field.id()).layout {
                    Layout::Tiled(Tiled { grid, .. }) => grid == topology.id() && role < 4,
                    _ => true,
                };
                let is_mailbox = self.schema.field(field.id()).layout == Layout::Messages;
                let may_receive = !is_mailbox || subset.is_none() || keeps_messages(field.id());
                if may_see && self.random.random() && fits && may_receive {
                    launch.halos.push((field, topology));
                }
            }
        }
        for _ in 0..self.pick(&[0, 0, 1, 1, 3]) {
            launch.reductions.push(self.pick(&[
                Reduce::Sum,
                Reduce::Sum,
                Reduce::Min,
                Reduce::Max,
            ]));
        }
        Action::Launch(
            Box::new(launch),
            (0..self.random.random_range(0..3)).map(|_| self.source()).collect(),
        )
    }

    fn source(&mut self) -> Source {
        if self.random.random() { Source::Literal } else { Source::Value(self.age()) }
    }

    fn age(&mut self) -> usize {
        if self.random.random() { 0 } else { self.random.random_range(0..VALUES_KEPT) }
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        *choices.choose(self.random).expect("there is a choice")
    }
}
