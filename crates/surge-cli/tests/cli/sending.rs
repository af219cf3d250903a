//! What the exit status of a command that sends a transaction means.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde_json::json;
use surge_ledger::compute_transaction_id;

use crate::stub_node::{Response, SUBMIT_PATH, create_status, start_stub_node};
use crate::stub_wallet::{ADA, StubWallet};
use crate::support::Workspace;

/// The probe is a shared lock, so that its copy in a starting child process fails no later probe.
fn is_locked(path: &Path) -> bool {
    let file = std::fs::File::open(path).unwrap();
    file.try_lock_shared().is_err()
}

#[test]
fn equal_payments_in_one_slot_are_distinct_transactions() {
    let wallet = StubWallet::new();
    let url = wallet.start_node(&[100 * ADA], |_| Response::Default);
    let ids = BTreeSet::from_iter((0..3).map(|_| wallet.send_payment(&url, 5 * ADA, 0)));
    assert_eq!(ids.len(), 3, "{ids:?}");
}

#[test]
fn a_command_locks_the_wallet_from_the_listing_until_the_admission() {
    let wallet = StubWallet::new();
    let key_path = wallet.workspace.get_path("wallet.skey");
    let states = Arc::new(Mutex::new(Vec::new()));
    let recorded_states = states.clone();
    let url = wallet.start_node(&[100 * ADA], move |request| {
        let is_locked = is_locked(&key_path);
        let route = ["addresses", "submit", "transactions"]
            .into_iter()
            .find(|route| request.path.contains(route));
        (recorded_states.lock().unwrap()).extend(route.map(|route| (route, is_locked)));
        Response::Default
    });
    wallet.send_payment(&url, 5 * ADA, 0);
    states.lock().unwrap().dedup();
    let expected = [
        ("addresses", true),
        ("submit", true),
        ("transactions", false),
    ];
    assert_eq!(*states.lock().unwrap(), expected);
}

#[test]
fn a_submission_fails_with_status_2_only_if_no_attempt_can_have_arrived() {
    const REFUSED: Option<&str> = Some("400 Bad Request");
    for (statuses, expected_code) in [
        (vec![REFUSED], 2),
        (vec![Some("425 Too Early\r\nRetry-After: 1"), REFUSED], 2),
        (vec![None, Some("200 OK")], 0),
        (vec![Some("502 Bad Gateway"), Some("200 OK")], 0),
        (vec![None, REFUSED], 3),
        (
            vec![Some("504 Gateway Timeout"), Some("401 Unauthorized")],
            3,
        ),
    ] {
        let wallet = StubWallet::new();
        let attempt_count = statuses.len();
        let ids = Arc::new(Mutex::new(Vec::new()));
        let submitted_ids = ids.clone();
        let url = wallet.start_node(&[100 * ADA], move |request| {
            if request.path != SUBMIT_PATH {
                return Response::Default;
            }
            let mut ids = submitted_ids.lock().unwrap();
            ids.push(compute_transaction_id(&request.body).unwrap().to_string());
            statuses[ids.len() - 1].map_or(Response::Disconnect, |status| {
                Response::Status(status.into(), json!({}))
            })
        });
        let output = wallet.send_payment(&url, 5 * ADA, expected_code);
        let printed_id = output.lines().last().unwrap();
        assert_eq!(*ids.lock().unwrap(), vec![printed_id; attempt_count]);
    }
}

#[test]
fn wait_keeps_its_timeout_on_a_node_that_stops_answering() {
    let request_count = AtomicUsize::new(0);
    let url = start_stub_node(move |_| {
        if request_count.fetch_add(1, Ordering::Relaxed) > 0 {
            std::thread::sleep(Duration::from_secs(600));
        }
        Response::Status("404 Not Found".into(), json!({}))
    });
    let (id, start) = ("ab".repeat(32), Instant::now());
    Workspace::new().run(&format!("wait {id} --timeout-s 1 --api-url {url}"), 3);
    assert!(start.elapsed() < Duration::from_secs(20));
}

#[test]
fn a_command_reports_an_expiry_that_confirmation_does_not_make_final() {
    for (final_height, expected_code) in [(2, 2), (usize::MAX, 3)] {
        let wallet = StubWallet::new();
        let confirmed_height = AtomicUsize::new(0);
        let url = wallet.start_node(&[100 * ADA], move |request| {
            if let Some(id) = request.path.strip_prefix("/v1/transactions/") {
                let height = confirmed_height.fetch_add(1, Ordering::Relaxed);
                // The second bound ends a command that would wait for the TTL.
                let is_final = height >= final_height.min(100);
                Response::Json(json!({"id": id, "status": "expired", "reason": "its cause", "final": is_final}))
            } else if request.path == "/v1/status" {
                let mut status = create_status(json!([]));
                let height = confirmed_height.load(Ordering::Relaxed);
                status["confirmed"]["height"] = json!(height);
                status["tip"]["height"] = json!(height + 1);
                Response::Json(status)
            } else {
                Response::Default
            }
        });
        assert!(
            wallet
                .send_payment(&url, 5 * ADA, expected_code)
                .contains("its cause")
        );
    }
}

#[test]
fn a_node_that_has_not_answered_does_not_keep_the_wallet_locked() {
    let wallet = StubWallet::new();
    let key_path = wallet.workspace.get_path("wallet.skey");
    let url = wallet.start_node(&[100 * ADA], move |request| {
        match request.path == "/v1/parameters" && is_locked(&key_path) {
            true => Response::Disconnect,
            false => Response::Default,
        }
    });
    wallet.send_payment(&url, 5 * ADA, 0);
}

#[test]
fn the_payment_key_may_be_a_named_pipe() {
    let wallet = StubWallet::new();
    let key = std::fs::read(wallet.workspace.get_path("wallet.skey")).unwrap();
    let pipe_path = wallet.workspace.get_path("pipe");
    rustix::fs::mkfifoat(rustix::fs::CWD, &pipe_path, 0o600.into()).unwrap();
    let url = wallet.start_node(&[100 * ADA], |_| Response::Default);
    let mut process = wallet.workspace.spawn(&format!(
        "pay --to {} --lovelace {ADA} --payment-key pipe --api-url {url}",
        wallet.address
    ));
    std::fs::write(pipe_path, key).unwrap();
    assert!(process.wait_for_exit().success());
}

#[test]
fn wait_does_not_report_a_failure_of_its_output_as_one_of_the_transaction() {
    let url = start_stub_node(|_| Response::Default);
    let workspace = Workspace::new();
    let mut command =
        workspace.create_command(&format!("wait {} --api-url {url}", "ab".repeat(32)));
    command.stdout(std::fs::File::create("/dev/full").unwrap());
    assert_eq!(command.output().unwrap().status.code(), Some(3));
}
