//! Two other ways to balance, for comparison. `STENCIL_RIVAL=diffusion|recut` picks one.

use stencil_model::Structure;

use super::model::Model;

pub(super) fn is(name: &str) -> bool {
    std::env::var("STENCIL_RIVAL").is_ok_and(|rival| rival == name)
}

impl Model {
    /// Passes border partitions to lighter neighbours until none can go.
    pub fn diffuse(&mut self) {
        let mut moved = true;
        while std::mem::take(&mut moved) {
            for from in self.by_load.iter().rev().map(|&(_, bin)| bin).collect::<Vec<_>>() {
                let links = |v, bin| {
                    self.graph.neighbours(v).filter(|&o| self.owners[o] == bin).count() as i64
                };
                let vertices = self.bins[from].vertices.iter();
                let best = vertices
                    .flat_map(|&v| self.graph.neighbours(v).map(move |other| (v, other)))
                    .map(|(v, other)| (v, self.owners[other]))
                    .filter(|&(v, to)| {
                        let load = self.bins[to].load + self.bins[to].burden(self.items[v].ns);
                        self.keeps_up(to, v) && load + 1.0 < self.bins[from].load
                    })
                    .max_by_key(|&(v, to)| {
                        (links(v, to) - links(v, from), -(self.bins[to].load as i64))
                    });
                if let Some((vertex, to)) = best {
                    self.shift(vertex, to);
                    moved = true;
                }
            }
        }
    }

    /// Cuts the first placement's curve again, by measured cost.
    pub fn recut(&mut self, structure: &Structure) {
        let (count, bins) = (self.graph.len(), self.bins.len());
        let bounds: Vec<_> = (0..=bins).map(|bin| (count * bin).div_ceil(bins)).collect();
        let power: f64 = self.bins.iter().map(|bin| 1.0 / bin.burden(1.0)).sum();
        let mean = self.items.iter().map(|item| item.ns).sum::<f64>() / power;
        let (mut bin, mut room) = (0, mean / self.bins[0].burden(1.0));
        for vertex in crate::layout::best_order(structure, &self.graph, &bounds) {
            let ns = self.items[vertex].ns;
            if room < ns / 2.0 && bin + 1 < bins {
                bin += 1;
                room += mean / self.bins[bin].burden(1.0);
            }
            room -= ns;
            self.shift(vertex, bin);
        }
    }
}
