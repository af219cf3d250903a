//! A node whose log has a stalled reader.

use std::io::{self, PipeReader, PipeWriter, Write};

use rustix::{io::ioctl_fionbio, process::Signal};

use crate::reload::start_pool_with_log;
use crate::support::{Process, Workspace};

/// Returns a pipe on which the next write blocks.
fn create_full_pipe() -> (PipeReader, PipeWriter) {
    let (reader, mut writer) = io::pipe().unwrap();
    ioctl_fionbio(&writer, true).unwrap();
    while writer.write(b"\n").is_ok() {}
    ioctl_fionbio(&writer, false).unwrap();
    (reader, writer)
}

#[test]
fn node_becomes_ready_and_ends_on_sigterm_while_its_log_is_not_read() {
    let (workspace, (_reader, writer)) = (Workspace::new(), create_full_pipe());
    let (node, wait_for_problems) = start_pool_with_log(&workspace, "", writer.into());
    let node = Process(node);
    wait_for_problems("[]");
    assert_eq!(node.stop(Signal::TERM).code(), Some(0));
}

#[test]
fn node_that_cannot_start_ends_while_its_log_is_not_read() {
    let (workspace, (_reader, writer)) = (Workspace::new(), create_full_pipe());
    let mut command = workspace.create_command("node --config missing.toml");
    let mut node = Process(command.stderr(writer).spawn().unwrap());
    assert_eq!(node.wait_for_exit().code(), Some(2));
}
