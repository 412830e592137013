//! Halos, checked against a plain global array that knows nothing of tiles' strips or sides.

use proptest::collection::vec;
use proptest::prelude::*;
use stencil_model::*;

const CHANNEL: Channel = Channel { field: FieldId(0), topology: TopologyId(0) };
/// What margins hold before an exchange.
const STALE: u32 = u32::MAX;

fn structure(topology: Topology, layout: Layout, edit: Edit) -> Structure {
    let field = Field::new("field", layout);
    let declarations = [Declaration::Topology(topology), Declaration::Field(field)];
    let mut structure = Structure::default();
    for change in declarations.map(Change::Declare).into_iter().chain([Change::Edit(edit)]) {
        structure.check_change(&change).unwrap();
        structure.apply(&change);
    }
    structure
}

/// What `reader` gets when every partition cuts halos from `stored`, in key order.
fn receive(
    structure: &Structure,
    reader: PartitionId,
    stored: impl Fn(PartitionId) -> Buffer,
) -> Vec<Halo> {
    let mut received = Vec::new();
    for &sender in structure.partitions() {
        let links = structure.links(sender, CHANNEL.topology);
        let mut halos = vec![Halo::default(); links.len()];
        halo::cut(structure.schema(), CHANNEL, sender, &stored(sender), &links, &mut halos);
        for (link, halo) in links.iter().zip(halos).filter(|(link, _)| link.neighbour == reader) {
            assert!(link.sends || halo.data.is_empty());
            received.extend(link.sends.then_some(halo));
        }
    }
    received.sort_by_key(Halo::key);
    let links = structure.links(reader, CHANNEL.topology);
    assert!(received.iter().map(Halo::key).eq(links.iter().filter(|l| l.receives).map(Link::key)));
    received
}

/// Every point of a box, row-major.
fn points(ranges: &[std::ops::Range<i64>]) -> Vec<Vec<i64>> {
    ranges.iter().fold(vec![Vec::new()], |points, range| {
        let extend = |point: &Vec<i64>| {
            range.clone().map(|at| [&point[..], &[at]].concat()).collect::<Vec<_>>()
        };
        points.iter().flat_map(extend).collect()
    })
}

#[derive(Debug)]
struct World {
    grid: Grid,
    cells: Vec<i64>,
    /// Items in a cell.
    depth: u32,
    sea: Vec<bool>,
}

impl World {
    /// The cells of `partition` along each axis, widened by `margin`.
    fn extent(&self, partition: PartitionId, margin: i64) -> Vec<std::ops::Range<i64>> {
        let tiles: Vec<_> = self.grid.tiles.iter().map(|&tiles| 0..i64::from(tiles)).collect();
        let at = &points(&tiles)[partition.index()];
        let edge = |axis: usize, tile: i64| self.cells[axis] * tile / tiles[axis].end;
        (0..at.len()).map(|a| edge(a, at[a]) - margin..edge(a, at[a] + 1) + margin).collect()
    }

    /// The global array at `point`: each item's own index from one, but zero on land or outside.
    fn cell(&self, point: &[i64]) -> Vec<u32> {
        let wrap = |(axis, &at): (usize, &i64)| {
            if self.grid.periodic[axis] { at.rem_euclid(self.cells[axis]) } else { at }
        };
        let point: Vec<_> = point.iter().enumerate().map(wrap).collect();
        let holds =
            |&id: &PartitionId| self.extent(id, 0).iter().zip(&point).all(|(r, at)| r.contains(at));
        let is_sea = self.partitions().iter().any(holds);
        let index = point.iter().zip(&self.cells).fold(0, |index, (at, cells)| index * cells + at);
        (1..=self.depth)
            .map(|item| if is_sea { index as u32 * self.depth + item } else { 0 })
            .collect()
    }

    fn partitions(&self) -> Vec<PartitionId> {
        (0..self.grid.count() as u32).map(PartitionId).filter(|id| self.sea[id.index()]).collect()
    }

    fn interior(&self, partition: PartitionId) -> Vec<u8> {
        let items =
            points(&self.extent(partition, 0)).into_iter().flat_map(|point| self.cell(&point));
        items.flat_map(u32::to_le_bytes).collect()
    }

    fn with_margins(&self, partition: PartitionId) -> Vec<u32> {
        let own = self.extent(partition, 0);
        let expected = |point: Vec<i64>| {
            let axes_outside = own.iter().zip(&point).filter(|(own, at)| !own.contains(at)).count();
            let is_filled = axes_outside < 2 || self.grid.corners;
            if is_filled { self.cell(&point) } else { vec![u32::MAX; self.depth as usize] }
        };
        points(&self.extent(partition, self.grid.width.into()))
            .into_iter()
            .flat_map(expected)
            .collect()
    }
}

fn worlds() -> impl Strategy<Value = World> {
    let axes = vec((1..=3_u32, any::<bool>(), 0..4_u32), 1..=3);
    let sea = vec(proptest::bool::weighted(0.8), 27);
    (axes, 0..=2_u32, any::<bool>(), 1..=2_u32, sea).prop_map(
        |(axes, width, corners, depth, sea)| {
            let cells = axes
                .iter()
                .map(|&(tiles, _, extra)| (tiles * width.max(1) + extra).into())
                .collect();
            let (tiles, periodic): (Vec<_>, _) =
                axes.iter().map(|&(tiles, periodic, _)| (tiles, periodic)).unzip();
            World {
                grid: Grid { periodic, width, corners, ..Grid::new(&tiles) },
                cells,
                depth,
                sea,
            }
        },
    )
}

proptest! {
    #[test]
    fn margins_show_the_global_array(world in worlds()) {
        let shape: Vec<_> = world.cells.iter().map(|&cells| cells as u64).chain([world.depth.into()]).collect();
        let layout = Layout::Tiled(Tiled::new(Dtype::U32, (CHANNEL.topology, &world.grid), &shape));
        let edit = Edit { add: world.partitions(), ..Edit::default() };
        let structure = structure(Topology::Grid(world.grid.clone()), layout, edit);
        let schema = structure.schema();
        let interiors: Vec<_> = (0..world.grid.count() as u32).map(|id| world.interior(PartitionId(id))).collect();
        for partition in world.partitions() {
            let store = |id: PartitionId| {
 let (slice, mut stored) = (Slice::whole((id, interiors[id.index()].to_vec().into())), Buffer::default());
 slice.upload(schema, CHANNEL.field, &mut stored);
 stored };
            let mut stored = store(partition);
            let items = stored.as_mut_slice::<u32>().iter_mut();
            items.filter(|item| **item == 0).for_each(|item| *item = STALE);
            halo::fill_margins(schema, CHANNEL, partition, &mut stored, &receive(&structure, partition, store));
            prop_assert_eq!(stored.as_slice::<u32>(), world.with_margins(partition));
            prop_assert_eq!(&schema.piece(CHANNEL.field, partition, &stored), &interiors[partition.index()]);
        }
    }
}

fn graph(layout: Layout, edges: &[(u32, u32)]) -> Structure {
    let edge = |&(from, to)| Edge {
        topology: CHANNEL.topology,
        from: PartitionId(from),
        to: PartitionId(to),
    };
    let (add, add_edges) = ((0..4).map(PartitionId).collect(), edges.iter().map(edge).collect());
    structure(Topology::Graph, layout, Edit { add, add_edges, ..Edit::default() })
}

fn texts(halos: Vec<Halo>) -> Vec<String> {
    halos
        .iter()
        .map(|halo| format!("{}:{}", halo.from, String::from_utf8_lossy(&halo.data)))
        .collect()
}

#[test]
fn a_list_goes_whole_along_edges_and_never_against_them() {
    let mut graph = graph(Layout::List(Dtype::U8), &[(0, 1), (2, 1), (1, 1), (1, 3)]);
    let stored = |id: PartitionId| "abc".as_bytes()[..id.index()].into();
    assert_eq!(texts(receive(&graph, PartitionId(1), stored)), ["0:", "1:a", "2:ab"]);
    assert!(receive(&graph, PartitionId(0), stored).is_empty());

    graph.apply(&Change::Edit(Edit { remove: vec![PartitionId(2)], ..Edit::default() }));
    graph.apply(&Change::Edit(Edit { add: vec![PartitionId(2)], ..Edit::default() }));
    assert_eq!(
        texts(receive(&graph, PartitionId(1), stored)),
        ["0:", "1:a"],
        "its edges went with it"
    );
}

#[test]
fn messages_arrive_joined_and_only_where_addressed() {
    let graph = graph(Layout::Messages, &[(0, 1), (0, 2), (3, 0)]);
    let mut outbox = Buffer::default();
    for (to, text) in [(1, "nine byte"), (3, "upstream"), (9, "nobody"), (1, ""), (1, "s")] {
        messages::push(&mut outbox, PartitionId(to), Side(0), text.as_bytes());
    }
    let inbox = |id| texts(receive(&graph, PartitionId(id), |_| outbox.clone()));
    assert_eq!(inbox(1), ["0:nine bytes"]);
    assert_eq!(inbox(2), ["0:"]);
    assert!(inbox(3).is_empty());
    for len in 0..outbox.len() {
        assert!(messages::iter(&outbox[..len]).count() <= 5, "a damaged outbox never panics");
    }
    assert_eq!(messages::iter(&outbox[..24]).count(), 0, "the first message is cut short");
}

#[test]
fn one_neighbour_on_two_sides_gets_a_message_for_each() {
    let grid = Grid { periodic: vec![true], ..Grid::new(&[2]) };
    let edit = Edit { add: vec![PartitionId(0), PartitionId(1)], ..Edit::default() };
    let ring = structure(Topology::Grid(grid), Layout::Messages, edit);
    let mut outbox = Buffer::default();
    messages::push(&mut outbox, PartitionId(1), Grid::side(&[-1]), b"sent west");
    messages::push(&mut outbox, PartitionId(1), Grid::side(&[1]), b"sent east");
    let from_west_then_east = texts(receive(&ring, PartitionId(1), |_| outbox.clone()));
    assert_eq!(from_west_then_east, ["0:sent east", "0:sent west"]);
}
