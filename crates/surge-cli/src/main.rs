//! The `surge` command: arguments and output. Each subcommand has a module in `commands`.

mod allocator;
mod commands;
mod logging;
mod progress;

use std::process::ExitCode;

use clap::Parser;
use surge_client::UnknownOutcome;
use surge_runtime::log_queue::{flush_log, print_last_line};
use surge_testbed::process::Interrupted;

/// Exit code for bad input, and for any other error that kept a command from running.
const EXIT_ERROR: u8 = 2;
/// Exit code for a transaction that has not reached its target status, and can still land.
const EXIT_UNKNOWN_OUTCOME: u8 = 3;
/// The shells' convention for a command that SIGINT ended.
const EXIT_INTERRUPTED: u8 = 130;

/// A proof-of-stake network that absorbs surges: Ouroboros Praos with Linear Leios.
#[derive(Parser)]
#[command(name = "surge", version)]
struct Arguments {
    /// Format of the log on standard error. RUST_LOG selects its levels.
    #[arg(long, global = true, default_value = "text")]
    log_format: logging::LogFormat,
    #[command(subcommand)]
    command: commands::Command,
}

fn main() -> ExitCode {
    let Arguments {
        log_format,
        command,
    } = Arguments::parse();
    logging::install_logger(log_format, command.is_simulation(), command.is_node());
    let result = command.run().inspect(|_| flush_log());
    result.unwrap_or_else(|error| {
        print_last_line(&format!("error: {error:#}"));
        ExitCode::from(if error.is::<Interrupted>() {
            EXIT_INTERRUPTED
        } else if error.is::<UnknownOutcome>() {
            EXIT_UNKNOWN_OUTCOME
        } else {
            EXIT_ERROR
        })
    })
}

#[cfg(test)]
mod tests {
    use clap::Parser;
    use surge_node::NodeConfig;

    #[test]
    fn example_configuration_has_valid_keys_and_states_the_defaults() {
        let example = include_str!("../../../packaging/config.example.toml");
        let parse_config = |text: &str| {
            let config: NodeConfig = toml::from_str(text).unwrap();
            toml::to_string(&config).unwrap()
        };
        let (required_keys, _) = example.split_once("\n[peers]").unwrap();
        assert_eq!(parse_config(example), parse_config(required_keys));
        // A disabled setting has no space after its `#`.
        let lines = example.lines().filter(|line| !line.starts_with("# "));
        let settings = Vec::from_iter(lines.map(|line| line.trim_start_matches('#')));
        assert!(parse_config(&settings.join("\n")).contains("[gateway_pool]"));
    }

    #[test]
    fn every_documented_operator_command_has_valid_and_complete_arguments() {
        let pages = [
            include_str!("../../../README.md"),
            include_str!("../../../CHANGELOG.md"),
            include_str!("../../../docs/first-transaction.md"),
            include_str!("../../../docs/gateway-pool.md"),
            include_str!("../../../docs/operating.md"),
            include_str!("../../../docs/pools.md"),
            include_str!("../../../docs/proofs.md"),
        ];
        let address =
            surge_ledger::Address::from_key(0, &surge_crypto::ed25519::PublicKey([0; 32]))
                .to_string();
        let variables = [
            ("$EPOCH", "9"),
            ("$ALICE", &address),
            ("$BOB", &address),
            ("$OPERATOR", &address),
            ("$POOL", &"00".repeat(28)),
            ("$TX", &"00".repeat(32)),
        ];
        for page in pages {
            let text = variables
                .iter()
                .fold(page.replace("\\\n", ""), |text, (name, value)| {
                    text.replace(name, value)
                });
            let lines = text.lines().map(str::trim);
            let commands = Vec::from_iter(
                lines.filter(|line| line.starts_with("surge ") && !line.contains('$')),
            );
            assert!(!commands.is_empty());
            for command in commands {
                let words = command
                    .split_whitespace()
                    .take_while(|word| !["#", ">", "2>", "&", "&&"].contains(word));
                if let Err(error) = super::Arguments::try_parse_from(words) {
                    panic!("{command}\n{error}");
                }
            }
        }
    }
}
