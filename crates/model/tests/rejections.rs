//! Each way for a statement to be invalid, beside the words that explain it.

use bytes::Bytes;
use stencil_model::*;

const TILED: FieldId = FieldId(0);
const LIST: FieldId = FieldId(1);
const GRID: TopologyId = TopologyId(0);
const GRAPH: TopologyId = TopologyId(1);

fn field(name: &str, layout: Layout) -> Change {
    Change::Declare(Declaration::Field(Field::new(name, layout)))
}

fn tiled(grid: TopologyId, shape: &[u64]) -> Layout {
    Layout::Tiled(Tiled::new(Dtype::F64, (grid, &Grid::new(&[1, 1])), shape))
}

fn grid(grid: Grid) -> Change {
    Change::Declare(Declaration::Topology(Topology::Grid(grid)))
}

fn kernel(source: KernelSource) -> Change {
    Change::Declare(Declaration::Kernel(KernelSpec {
        name: "step".into(),
        source,
        config: Bytes::new(),
    }))
}

fn edit(remove: &[u32], add: &[u32], edges: &[(TopologyId, u32, u32)]) -> Change {
    let ids = |ids: &[u32]| ids.iter().copied().map(PartitionId).collect();
    let edge =
        |&(topology, from, to)| Edge { topology, from: PartitionId(from), to: PartitionId(to) };
    let add_edges = edges.iter().map(edge).collect();
    Change::Edit(Edit { remove: ids(remove), add: ids(add), add_edges, ..Edit::default() })
}

fn block(ops: Vec<Op>, registers: u32, args: Vec<Arg>) -> Statement {
    Statement::Block(Block {
        body: Body { ops, registers },
        args,
        ends_iteration: true,
        ..Block::default()
    })
}

fn launch(reads: &[FieldId], writes: &[FieldId], halos: &[(FieldId, TopologyId)]) -> Launch {
    let halos = halos.iter().map(|&(field, topology)| Channel { field, topology }).collect();
    Launch { reads: reads.to_vec(), writes: writes.to_vec(), halos, ..Launch::default() }
}

/// Checks `statement` in a job of two partitions and one value, expecting these words or none.
#[track_caller]
fn expect(statement: Statement, words: Option<&str>) {
    let mut structure = Structure::default();
    let graph = Change::Declare(Declaration::Topology(Topology::Graph));
    let fields = [field("heat", tiled(GRID, &[4, 3])), field("floats", Layout::List(Dtype::F32))];
    let rest = [kernel(KernelSource::Builtin), edit(&[], &[0, 1], &[])];
    [[grid(Grid::new(&[2, 1])), graph], fields, rest]
        .iter()
        .flatten()
        .for_each(|c| structure.apply(c));
    match (structure.check(&statement, ValueId(1)), words) {
        (Ok(()), None) => {}
        (Err(error), Some(words)) if error.to_string().contains(words) => {}
        (outcome, _) => panic!("expected {words:?}, not {outcome:?}, for {statement:?}"),
    }
}

#[test]
fn meshes() {
    let lists = IndexLists::new(&[2, 1], [(PartitionId(0), PartitionId(1), vec![1])]).unwrap();
    let (own, numbers, salt) = (TopologyId(0), FieldId(0), FieldId(1));
    let (dtype, shape) = (Dtype::I32, vec![3]);
    let plain = Meshed { dtype, lists: own, shape, numbers, owners_digest: 0, is_table: false };
    let mut structure = Structure::default();
    for change in [
        Change::Declare(Declaration::Topology(Topology::Indexed(lists.into()))),
        Change::Declare(Declaration::Topology(Topology::Graph)),
        field("numbers", Layout::Meshed(Meshed { is_table: true, ..plain.clone() })),
        field("salt", Layout::Meshed(plain.clone())),
        kernel(KernelSource::Builtin),
    ] {
        structure.check_change(&change).unwrap();
        structure.apply(&change);
    }
    let declare = |meshed| structure.check_change(&field("new", Layout::Meshed(meshed)));
    for (outcome, words) in [
        (declare(Meshed { lists: GRAPH, ..plain.clone() }), "only lists of indices"),
        (declare(Meshed { lists: TopologyId(2), ..plain.clone() }), "not declared"),
        (declare(Meshed { shape: vec![], ..plain.clone() }), "its first axis"),
        (declare(Meshed { shape: vec![4], ..plain.clone() }), "its first axis"),
        (declare(Meshed { shape: vec![3, u64::MAX], ..plain.clone() }), "over 1 TiB"),
        (declare(Meshed { numbers: salt, ..plain.clone() }), "needs a table"),
        (declare(Meshed { numbers: FieldId(3), is_table: true, ..plain.clone() }), "needs a table"),
        (structure.check_launch(&launch(&[numbers], &[], &[(numbers, own)])), "never its tables"),
        (structure.check_launch(&launch(&[salt], &[], &[(salt, GRAPH)])), "only lists of indices"),
        (structure.check_launch(&launch(&[], &[], &[(salt, own)])), "`salt`"),
    ] {
        assert!(outcome.as_ref().is_err_and(|it| it.to_string().contains(words)), "{outcome:?}");
    }
}

#[test]
fn changes() {
    let cases = [
        (field("salt", tiled(GRID, &[2, 1, 5])), None),
        (field("heat", Layout::Messages), Some("already has a field called `heat`")),
        (field("salt", tiled(GRAPH, &[4, 4])), Some("only a grid")),
        (field("salt", tiled(TopologyId(2), &[4, 4])), Some("topology 2 is not declared")),
        (field("salt", tiled(GRID, &[4])), Some("fewer axes")),
        (field("salt", tiled(GRID, &[1, 4])), Some("thinner than its halo")),
        (field("salt", tiled(GRID, &[u64::MAX, u64::MAX])), Some("over 1 TiB")),
        (grid(Grid::new(&[])), Some("one to six axes")),
        (grid(Grid::new(&[1; 7])), Some("one to six axes")),
        (grid(Grid::new(&[3, 0])), Some("1 to 2^32 - 1 tiles")),
        (grid(Grid::new(&[1 << 16; 2])), Some("1 to 2^32 - 1 tiles")),
        (grid(Grid { periodic: vec![], ..Grid::new(&[2]) }), Some("whether it is periodic")),
        (kernel(KernelSource::Native(CodeHash::of(b"?"))), Some("ship the code first")),
        (edit(&[0], &[2], &[(GRAPH, 1, 2), (GRAPH, 2, 2)]), None),
        (edit(&[2], &[], &[]), Some("partition 2 is not in the job")),
        (edit(&[1, 1], &[], &[]), Some("partition 1 is not in the job")),
        (edit(&[], &[1], &[]), Some("in the job already")),
        (edit(&[], &[2, 2], &[]), Some("listed twice")),
        (edit(&[1], &[1], &[]), Some("in the job already")),
        (edit(&[0], &[], &[(GRAPH, 0, 1)]), Some("partition 0 is not in the job")),
        (edit(&[], &[], &[(GRID, 0, 1)]), Some("a grid's edges follow from its tiles")),
    ];
    cases.into_iter().for_each(|(change, words)| expect(Statement::Change(change), words));
}

#[test]
fn launches() {
    let cases = [
        (launch(&[], &[TILED], &[(TILED, GRID), (LIST, GRID), (LIST, GRAPH)]), None),
        (Launch { kernel: KernelId(1), ..Launch::default() }, Some("kernel 1 is not declared")),
        (Launch { over: Some(SetId(0)), ..Launch::default() }, Some("subset 0 is not declared")),
        (launch(&[FieldId(2)], &[], &[]), Some("field 2 is not declared")),
        (launch(&[], &[LIST, LIST], &[]), Some("`step` writes `floats` twice")),
        (launch(&[LIST], &[LIST], &[]), Some("list it only as written")),
        (launch(&[], &[], &[(LIST, GRID); 2]), Some("halos of `floats` twice")),
        (launch(&[], &[], &[(LIST, TopologyId(2))]), Some("topology 2 is not declared")),
        (launch(&[TILED], &[], &[(TILED, GRAPH)]), Some("use the grid that it is tiled on")),
        (launch(&[], &[], &[(TILED, GRID)]), Some("list it as read or written too")),
    ];
    for (launch, words) in cases {
        expect(block(vec![Op::Launch(launch)], 0, vec![]), words);
    }
}

#[test]
fn scalars_and_loops() {
    let (arg, register) = (Operand::Arg(0), Operand::Register(Register(0)));
    let copy = |from| {
        Op::Compute(Compute { arithmetic: Arithmetic::Copy, operands: [from; 2], out: Register(0) })
    };
    let until = || Op::End(Until { done: arg, rounds_max: 1 });
    let value = |id| vec![Arg::Value(ValueId(id))];
    expect(block(vec![Op::Begin, copy(arg), copy(register), until()], 1, value(0)), None);
    expect(block(vec![], 0, value(1)), Some("value 1 is not declared"));
    expect(block(vec![copy(arg)], 1, vec![]), Some("used before it is set"));
    expect(block(vec![copy(register)], 1, vec![]), Some("used before it is set"));
    expect(block(vec![copy(arg)], 2, value(0)), Some("never set"));
    expect(block(vec![copy(arg)], 0, value(0)), Some("malformed"));
    expect(block(vec![Op::Begin], 0, vec![]), Some("never ends"));
    expect(block(vec![until(), Op::Begin], 0, value(0)), Some("never began"));
    let exit = |depth| Op::Break(Break { condition: arg, depth });
    expect(block(vec![Op::Begin, exit(0), until()], 0, value(0)), None);
    expect(block(vec![Op::Begin, exit(1), until()], 0, value(0)), Some("outside its loop"));
    expect(block(vec![Op::Begin, exit(0), until()], 0, vec![]), Some("used before it is set"));
    let record = |count, limit| Op::Record(Record { value: arg, count: Register(count), limit });
    expect(block(vec![record(0, 2)], 3, value(0)), None);
    expect(block(vec![record(0, 2)], 2, value(0)), Some("malformed"));
    expect(block(vec![record(u32::MAX, 2)], 1, value(0)), Some("malformed"));
    expect(block(vec![record(0, u32::MAX)], 1, value(0)), Some("too long"));
}

#[test]
fn uploads() {
    let upload = |field, pieces: &[(u32, usize)]| {
        let piece = |&(id, len)| (PartitionId(id), Bytes::from(vec![0; len]));
        Statement::Upload(field, pieces.iter().map(piece).map(Slice::whole).collect())
    };
    expect(upload(TILED, &[(0, 48), (1, 48)]), None);
    expect(upload(LIST, &[(0, 0), (1, 12)]), None);
    expect(upload(TILED, &[(1, 40)]), Some("`heat` needs 48 bytes in partition 1"));
    expect(upload(LIST, &[(0, 6)]), Some("whole F32s"));
    expect(upload(LIST, &[(1, 4), (0, 4)]), Some("ascending"));
    expect(upload(LIST, &[(2, 4)]), Some("partition 2 is not in the job"));
    let (args, handles) = (vec![Arg::Value(ValueId(u64::MAX))], vec![None]);
    let point = RestartPoint { args, handles, ..RestartPoint::default() };
    expect(Statement::RestartPoint(point), Some("unknown values"));
}

#[test]
fn sizes() {
    let refusal = |changes: &[Change]| {
        let mut structure = Structure::default();
        changes.iter().find_map(|change| {
            let checked = structure.check_change(change).map(|()| structure.apply(change));
            checked.err().map(|error| error.to_string())
        })
    };
    let add = |count| edit(&[], &Vec::from_iter(0..count), &[]);
    let cornered = |tiles| grid(Grid { corners: true, ..Grid::new(tiles) });
    let all = Change::Set((0..10_000).map(PartitionId).collect());
    assert_eq!(refusal(&[cornered(&[1024, 1024]), add(1 << 20)]), None);
    assert_eq!(refusal(&[cornered(&[60, 40, 100]), add(240_000), cornered(&[60, 40, 100])]), None);
    for (changes, words) in [
        (vec![add(1 << 20), edit(&[], &[1 << 20], &[])], "1048577 partitions"),
        (vec![cornered(&[1 << 30])], "tiles in a grid"),
        (vec![cornered(&[8; 6]), add(1 << 18)], "links"),
        ([vec![add(24_000)], vec![cornered(&[120, 200]); 100]].concat(), "links"),
        ([vec![cornered(&[5; 6]), add(10_000)], vec![all; 20]].concat(), "members of subsets"),
    ] {
        assert!(refusal(&changes).is_some_and(|why| why.contains(words)), "{words}");
    }

    let (value, done) = (Operand::Constant(1.0.into()), Operand::Constant(1.0.into()));
    let history =
        |nth: u32| Op::Record(Record { value, count: Register(nth * 10_001), limit: 10_000 });
    let scopes =
        |depth| [vec![Op::Begin; depth], vec![Op::End(Until { done, rounds_max: 1 }); depth]];
    let structure = Structure::default();
    for (ops, registers, words) in [
        ((0..200).map(history).collect(), 200 * 10_001, "values in one block"),
        (scopes(2000).concat(), 0, "inside each other"),
        (vec![scopes(1).concat(); 1 << 18].concat(), 0, "operations in one block"),
    ] {
        let checked = structure.check(&block(ops, registers, Vec::new()), ValueId(0));
        assert!(checked.is_err_and(|why| why.to_string().contains(words)), "{words}");
    }
}
