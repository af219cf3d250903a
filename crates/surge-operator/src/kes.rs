//! KES rotation, in one step or with the cold key on another machine.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use surge_client::key_file::KeyRole;
use surge_consensus::{Genesis, OperationalCertificate, PoolKeys};
use surge_crypto::{ed25519, kes};
use surge_node::{PRIVATE_FILE_MODE, get_time, read_json};
use surge_runtime::clock::get_unix_time_s;

use super::pool_files::{NODE_KEYS_FILE, PoolDirectory, PoolSecrets, check_absent, create_json};

/// A KES key with its certificate.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedKesKey {
    pub kes: kes::SecretKey,
    pub operational_certificate: OperationalCertificate,
}

impl CertifiedKesKey {
    pub fn generate(cold_key: &ed25519::SecretKey, counter: u64, start_period: u64) -> Self {
        let kes = kes::SecretKey::from_seed(&rand::random());
        let operational_certificate =
            OperationalCertificate::sign(cold_key, kes.public_key(), counter, start_period);
        Self {
            kes,
            operational_certificate,
        }
    }

    fn install_into(self, mut secrets: PoolSecrets) -> Result<()> {
        secrets.update_keys(|keys| self.replace_key(keys))?;
        eprintln!("Reload the node with the new {NODE_KEYS_FILE}.");
        Ok(())
    }

    fn replace_key(self, keys: &mut PoolKeys) -> Result<()> {
        let (new, old) = (&self.operational_certificate, &keys.operational_certificate);
        new.verify()?;
        ensure!(
            new.kes_key == self.kes.public_key(),
            "the certificate was not issued for this KES key"
        );
        ensure!(
            new.pool_id() == old.pool_id(),
            "{NODE_KEYS_FILE} belongs to pool {}, but the cold key belongs to pool {}",
            old.pool_id(),
            new.pool_id()
        );
        ensure!(
            new.counter > old.counter,
            "the certificate has counter {}, and {NODE_KEYS_FILE} already has {}; issue a new one",
            new.counter,
            old.counter
        );
        keys.kes = self.kes;
        keys.operational_certificate = self.operational_certificate;
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct KesOptions {
    #[command(flatten)]
    pub pool: PoolDirectory,
    /// The chain's genesis file.
    #[arg(long, value_name = "FILE")]
    pub genesis: PathBuf,
}

pub fn get_current_period(genesis_file: &Path) -> Result<u64> {
    let config = read_json::<Genesis>(genesis_file)?.build_config()?;
    Ok(config.get_kes_period(config.get_slot(get_time())))
}

impl KesOptions {
    /// Replaces the key of a `pool create` without `--genesis`, if the chain has used up some of its
    /// periods, and any expired key. Without the cold key, it fails for an expired one.
    pub fn renew_initial_key(&self) -> Result<()> {
        let mut secrets = self.pool.read_secrets()?;
        let certificate = &secrets.keys.operational_certificate;
        let period = get_current_period(&self.genesis)?;
        let end_period = certificate
            .start_period
            .saturating_add(kes::PERIOD_COUNT.into());
        let starts_at_genesis = (certificate.counter, certificate.start_period) == (0, 0);
        if period == 0 || (!starts_at_genesis && period < end_period) {
            return Ok(());
        }
        if self.pool.get_offline_key_file(KeyRole::Cold).exists() {
            let key = self.issue_key(certificate.counter + 1)?;
            secrets.update_keys(|keys| key.replace_key(keys))?;
            eprintln!("Renewed the KES key in {NODE_KEYS_FILE} from period {period}.");
            return Ok(());
        }
        let message = format!(
            "the KES key in {NODE_KEYS_FILE} ends before period {end_period}, and the current one is {period}; replace it with `surge pool rotate-kes --output` and `install-kes`"
        );
        ensure!(period < end_period, message);
        eprintln!("note: {message}");
        Ok(())
    }

    /// The counter is the Unix time, which exceeds that of every certificate issued earlier, even
    /// from another copy of the key file.
    pub fn issue_key(&self, min_counter: u64) -> Result<CertifiedKesKey> {
        let cold_key = self.pool.read_offline_key(KeyRole::Cold)?;
        Ok(CertifiedKesKey::generate(
            &cold_key,
            get_unix_time_s().max(min_counter),
            get_current_period(&self.genesis)?,
        ))
    }

    pub fn rotate_key(&self) -> Result<()> {
        let secrets = self
            .pool
            .read_secrets()
            .context("cannot rotate in place; on an offline machine, give --output FILE")?;
        self.issue_key(secrets.keys.operational_certificate.counter + 1)?
            .install_into(secrets)
    }

    pub fn export_key(&self, path: &Path) -> Result<()> {
        check_absent(path)?;
        create_json(path, &self.issue_key(0)?, PRIVATE_FILE_MODE)?;
        eprintln!(
            "Move {} to the node, and run `surge pool install-kes` there.",
            path.display()
        );
        Ok(())
    }

    pub fn install_key(&self, path: &Path) -> Result<()> {
        let key: CertifiedKesKey = read_json(path)?;
        let (start_period, period) = (
            key.operational_certificate.start_period,
            get_current_period(&self.genesis)?,
        );
        ensure!(
            period
                .checked_sub(start_period)
                .is_some_and(|age| age < kes::PERIOD_COUNT.into()),
            "{} is valid for {} KES periods from period {start_period}, and the current one is {period}; check the clock and --genesis of the machine that issued it",
            path.display(),
            kes::PERIOD_COUNT
        );
        key.install_into(self.pool.read_secrets()?)?;
        // The file would keep the periods that the node erases.
        fs::remove_file(path).with_context(|| {
            format!(
                "the key is installed, but {} cannot be deleted",
                path.display()
            )
        })
    }
}
