//! A whole `Node` against one scripted peer that holds the keys of every producer.

mod adoption;
mod announcements;
mod catch_up;
mod clock_steps;
mod committee_change;
mod confirmation;
mod equivocation;
mod equivocation_wait;
mod handover;
mod harness;
mod health;
mod known_issues;
mod malformed;
mod minimum_gap;
mod missing_record;
mod nomination;
mod proof_search;
mod readiness;
mod repair;
mod required_blocks;
mod restart;
mod snapshot_sync;
mod sync_status;
mod unflooded_headers;
mod voting;
mod voting_conditions;
