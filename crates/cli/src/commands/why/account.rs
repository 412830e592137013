//! A job's account as tables, for `stencil why`.

use std::time::Duration;

use stencil_client::words::{count, list, size};
use stencil_protocol::account::{Account, MachineAccount, Phase, Usage};

use crate::table;

/// The text shows only the latest phases, and the machines that caused the most waiting.
const PHASES_MAX: usize = 32;
const MACHINES_MAX: usize = 8;

pub(super) fn render(account: &Account) -> String {
    let Account { took_us, limit, steps, phases, machines, .. } = account;
    let since = if account.is_whole { "" } else { " under this leader" };
    let times = [*took_us, limit.tasks_us, limit.saves_us, steps.typical_us, steps.slowest_us];
    let [took, tasks, saves, typical, slowest] = times.map(time);
    let (least, steps) = (time(limit.tasks_us.max(limit.saves_us)), count(steps.count, "step"));
    let summary = format!(
        "It has run for {took}{since}, against a limit of {least}: its tasks need {tasks} on all \
         its cores, and its saves {saves} on all its machines.\n\
         Of {steps}, a typical one took {typical}, and the slowest 1% {slowest}."
    );
    let skipped = phases.len().saturating_sub(PHASES_MAX);
    let shown = || phases.iter().take(1).chain(phases.iter().skip(1 + skipped));
    let header = [
        "PHASE",
        "BEGAN",
        "HALF",
        "90%",
        "LAST",
        "ENDED",
        USES,
        "THE LAST, AGAINST THE MEDIAN MACHINE",
    ];
    let phases = table::render(header, shown().map(phase_row));
    let header = ["MACHINE", "WAITING CAUSED", USES, "SENT", "WAITED FOR"];
    let machines = table::render(header, machines.iter().take(MACHINES_MAX).map(machine_row));
    [summary, phases, machines].join("\n\n")
}

const USES: &str = "COMPUTING  SENDING  DISK  STOLEN  WAITING";

/// Lined up under [`USES`].
fn uses(usage: &Usage) -> String {
    let Usage { computing_us, sending_us, disk_us, stolen_us, waiting_us, held_us, .. } = *usage;
    let percent =
        |us| table::optional((held_us > 0).then(|| format!("{:.0}%", 100.0 * usage.share(us))));
    let cells = [computing_us, sending_us, disk_us, stolen_us, waiting_us].map(percent);
    let cell = |(title, cell): (&str, String)| format!("{cell:0$}  ", title.len());
    USES.split("  ").zip(cells).map(cell).collect::<String>().trim_end().to_owned()
}

fn phase_row(phase: &Phase) -> [String; 8] {
    let Phase { kind, began_us, half_us, most_us, last_us, ended_us, .. } = *phase;
    let [began, half, most, last, ended] =
        [began_us, half_us, most_us, last_us, ended_us].map(time);
    let ended = if phase.is_complete { ended } else { "unfinished".into() };
    let why = table::optional(phase.last.first().map(|(name, why)| format!("{name}  {why}")));
    [format!("{kind:?}").to_lowercase(), began, half, most, last, ended, uses(&phase.usage), why]
}

fn machine_row(MachineAccount { name, usage, waited_for, .. }: &MachineAccount) -> [String; 5] {
    let waits = waited_for.iter().map(|(other, us)| {
        let other = if other == name { "its own tasks" } else { &other.0 };
        format!("{other} {:.0}%", 100.0 * usage.share(*us))
    });
    let caused = format!("{:.1} core-s", usage.caused_us as f64 / 1e6);
    [name.to_string(), caused, uses(usage), size(usage.sent_bytes), list(waits)]
}

fn time(us: u64) -> String {
    format!("{:.1?}", Duration::from_micros(us)).replace("0.0ns", "0s")
}
