//! Live progress on standard error.

use console::Term;
use surge_testbed::client::Progress;

/// Every this many updates, the line stays instead of being overwritten.
const PERMANENT_LINE_INTERVAL: usize = 10;

/// Returns a callback for one update per second. Without a terminal, only permanent lines appear.
pub fn create_progress_printer() -> impl FnMut(Progress) + Send {
    let terminal = Term::stderr();
    let mut update_count = 0;
    move |progress| {
        // A closed terminal must not end the run.
        let _ = print_line(
            &terminal,
            &progress.to_string(),
            update_count % PERMANENT_LINE_INTERVAL == 0,
        );
        update_count += 1;
    }
}

fn print_line(terminal: &Term, line: &str, is_permanent: bool) -> std::io::Result<()> {
    if terminal.is_term() {
        terminal.clear_line()?;
    }
    if is_permanent {
        terminal.write_line(line)?;
    } else if terminal.is_term() {
        let width = usize::from(terminal.size().1).saturating_sub(1);
        terminal.write_str(&console::truncate_str(line, width, ""))?;
    }
    Ok(())
}
