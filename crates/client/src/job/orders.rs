//! Compares the [orders](stencil_model::AxisLabel::order) that two jobs give for one axis.

/// How `ours` shows that an index means another place than under the `exported` order, if it does.
/// The axis has so many `cells`.
pub(super) fn contradiction(ours: &str, exported: &str, cells: u64) -> Option<String> {
    let mut is_placed = false;
    for (subject, now) in clauses(ours) {
        let Some((_, then)) = clauses(exported).find(|it| it.0 == subject) else { continue };
        let found = match subject.split_once(':') {
            Some(("names", name)) => has_moved_a_name(now, then).then(|| {
                format!("now has `{name}` in the order ({now}), and was exported with ({then})")
            }),
            Some((_, name)) => is_shuffled(now, then).then(|| {
                format!("now has the items of `{name}` in another order than was exported")
            }),
            None => {
                is_placed = true;
                changed_course(now, then, cells)
            }
        };
        if found.is_some() {
            return changed_course(first(ours), first(exported), cells).or(found);
        }
    }
    changed_course(first(ours), first(exported), cells).filter(|_| !is_placed)
}

fn first(order: &str) -> &str {
    order.split_once("; ").map_or(order, |it| it.0)
}

/// The subject and the rest of each clause but the first.
fn clauses(order: &str) -> impl Iterator<Item = (&str, &str)> {
    order.split("; ").skip(1).filter_map(|it| it.split_once(' '))
}

/// Whether a name of the second list has left its place, and is at another in the first.
fn has_moved_a_name(now: &str, then: &str) -> bool {
    let changed = || now.split(' ').zip(then.split(' ')).filter(|(now, then)| now != then);
    changed().any(|(name, _)| changed().any(|(_, other)| name == other))
}

/// Each has a digest of some items once they are sorted, and then one of them as they lie.
fn is_shuffled(now: &str, then: &str) -> bool {
    now != then && now.split(' ').next() == then.split(' ').next()
}

/// Says so if coordinates run in opposite directions, or have seams that lie more than half of one
/// of so many `cells` apart. Seams are rounded, so two more degrees are allowed.
fn changed_course(now: &str, then: &str, cells: u64) -> Option<String> {
    let near = (180 / cells.max(2)) as i16 + 2;
    let orders = [now, then];
    let ways = orders.map(|it| it.split_whitespace().next());
    let seams = orders.map(|it| it.split_whitespace().find_map(|word| word.parse::<i16>().ok()));
    let is_far =
        |a: i16, b: i16| (near + 1..360 - near).contains(&a.wrapping_sub(b).rem_euclid(360));
    let has_changed = matches!(ways, [Some(a), Some(b)] if a != b)
        || matches!(seams, [Some(a), Some(b)] if is_far(a, b));
    has_changed.then(|| format!("is now {now}, and was exported as {then}"))
}
