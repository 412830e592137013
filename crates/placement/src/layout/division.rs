//! Cuts a sequence of weighted vertices into one run for each rank.

/// The weights of the vertices, and how much of the total each rank should get.
pub(super) struct Demand<'a> {
    weights: &'a [u64],
    /// Entry `i` is the total weight that the first `i` ranks should get.
    goals: Vec<u64>,
}

/// An order of the vertices, in which rank `i` has the run `bounds[i]..bounds[i + 1]`.
pub(super) struct Division {
    order: Vec<usize>,
    bounds: Vec<usize>,
}

impl Division {
    pub fn runs(&self) -> impl ExactSizeIterator<Item = &[usize]> {
        self.bounds.windows(2).map(|run| &self.order[run[0]..run[1]])
    }
}

impl<'a> Demand<'a> {
    /// Each rank is to get weight in proportion to its entry in `shares`. Weights are positive.
    pub fn new(weights: &'a [u64], shares: &[u64]) -> Self {
        let (total, all_shares) = (weights.iter().sum::<u64>(), shares.iter().sum::<u64>());
        let mut so_far = 0;
        let goals = shares.iter().map(|&share| {
            so_far += u128::from(share);
            (u128::from(total) * so_far).div_ceil(all_shares.into()) as u64
        });
        Self { weights, goals: [0].into_iter().chain(goals).collect() }
    }

    pub fn ranks(&self) -> usize {
        self.goals.len() - 1
    }

    pub fn weight(&self, vertex: usize) -> u64 {
        self.weights[vertex]
    }

    /// The number of leading `weights` whose sum is nearest to `goal`.
    pub fn prefix(weights: impl Iterator<Item = u64>, goal: u64) -> usize {
        let mut sum = 0;
        let fits = |&weight: &u64| {
            sum += weight;
            2 * sum - weight <= 2 * goal
        };
        weights.take_while(fits).count()
    }

    /// Cuts a given order.
    pub fn cut(&self, order: Vec<usize>) -> Division {
        let (mut end, mut sum) = (0, 0);
        let bound = |&goal: &u64| {
            let rest = || order[end..].iter().map(|&vertex| self.weights[vertex]);
            let count = Self::prefix(rest(), goal.saturating_sub(sum));
            sum += rest().take(count).sum::<u64>();
            end += count;
            end
        };
        let bounds = self.goals.iter().map(bound).collect();
        Division { order, bounds }
    }

    /// Halves the ranks recursively. `split` reorders some vertices so that those for the first
    /// half, which should weigh as much as its second argument, come first. It returns their number.
    pub fn bisect(&self, mut split: impl FnMut(&mut [usize], u64) -> usize) -> Division {
        let mut order: Vec<_> = (0..self.weights.len()).collect();
        let mut bounds = vec![0; self.goals.len()];
        bounds[self.ranks()] = order.len();
        let mut pending = vec![(0, self.ranks())];
        while let Some((first, end)) = pending.pop() {
            if end - first < 2 {
                continue;
            }
            let middle = (first + end).div_ceil(2);
            let part = &mut order[bounds[first]..bounds[end]];
            let weight: u64 = part.iter().map(|&vertex| self.weights[vertex]).sum();
            let due = |rank: usize| u128::from(self.goals[rank] - self.goals[first]);
            let goal = (u128::from(weight) * due(middle) / due(end).max(1)) as u64;
            bounds[middle] = bounds[first] + if part.is_empty() { 0 } else { split(part, goal) };
            pending.extend([(first, middle), (middle, end)]);
        }
        Division { order, bounds }
    }
}
