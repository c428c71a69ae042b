//! Replaces a key so that a crash at any point leaves a working one on disk.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::path::Path;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use tidewater_client::SigningKey;
use tidewater_config::keys;
use tidewater_json::{Action, Admin, Hex};
use tidewater_types::{Key, PublicKey, SenderId};

use crate::commands::table::{announce, remark};
use crate::commands::trade::key_files;
use crate::commands::trade::session::{Session, UNKNOWN_FATE};

pub async fn replace(
    session: &Session,
    who: &str,
    new: Option<String>,
    key: Option<Key>,
) -> Result<ExitCode> {
    let dir = &session.venue.dir;
    let sender = match who {
        "operator" => SenderId::OPERATOR,
        "oracle" => SenderId::ORACLE,
        "reader" => SenderId::READER,
        _ => customer(session, who).await?,
    };
    if let Some(new) = new {
        let secret = (sender == SenderId::OPERATOR).then(|| keys::read(&dir.key_file(&new))).transpose();
        let secret =
            secret.context("the operator's new key must be a key file, since a typo would lose the venue")?;
        let public_key = PublicKey(dir.public_key(&new)?.0);
        let owner = session.key_owner(public_key).await?;
        if owner
            .is_some_and(|it| (it.identity.sender, it.public_key, it.retired) == (sender, public_key, false))
        {
            return Ok(announce_done(session, &format!("sender {sender} has that key already")));
        }
        return send(session, sender, public_key, secret, key).await;
    }

    let path = dir.key_file(who);
    ensure!(path.exists() || who == "reader", "{} does not exist, so name the new key", path.display());
    let next_path = key_files::next(&path);
    let is_done = take_up_earlier_run(session, sender, &path, &next_path).await?;
    let next = keys::read_or_generate(&next_path)?;
    let public_key = keys::public(&next);
    if !is_done {
        remark(format_args!(
            "The new key is in {}, and takes the old one's place once it works.",
            next_path.display()
        ));
        let code =
            send(session, sender, public_key, (sender == SenderId::OPERATOR).then_some(next), key).await?;
        if code != ExitCode::SUCCESS {
            return Ok(code);
        }
    }
    keep_for_restores(&path)?;
    fs::rename(&next_path, &path)
        .with_context(|| format!("cannot move the new key to {}", path.display()))?;
    File::open(path.canonicalize()?.parent().context("a file is in a folder")?)?.sync_all()?;
    remark(format_args!("{} now holds the new key. Back it up.", path.display()));
    Ok(ExitCode::SUCCESS)
}

/// After a restore, the venue may know a key file's owner only by a key that the file held earlier.
async fn customer(session: &Session, who: &str) -> Result<SenderId> {
    let unknown = match session.sender_number(who).await {
        Ok(number) => return Ok(SenderId(number)),
        Err(error) => error,
    };
    let path = session.venue.dir.key_file(who);
    let (Err(_), Ok(key)) = (who.parse::<u32>(), keys::read(&path)) else { return Err(unknown) };
    if session.key_owner(keys::public(&key)).await?.is_some() {
        return Err(unknown);
    }
    let mut owners = BTreeSet::new();
    for (_, old) in key_files::all_old(&path) {
        // If that key is still replaced, no restore has undone anything, and the name has passed to someone else.
        let owner = session.key_owner(keys::public(&old)).await?;
        owners.extend(owner.filter(|it| it.public_key == keys::public(&old)).map(|it| it.identity.sender));
    }
    let (Some(sender), None) = (owners.pop_first(), owners.pop_first()) else {
        bail!(
            "{unknown:#}. If a restore undid its replacement, run `replace-key NUMBER {who}` with its sender's number. \
             Check that with `operator sender NUMBER` first, since a restore can give a number to someone else"
        );
    };
    remark(format_args!("The venue knows only an earlier key of {}, as sender {sender}.", path.display()));
    Ok(sender)
}

/// A restore of an earlier backup brings the old key back.
fn keep_for_restores(path: &Path) -> Result<()> {
    let Ok(old) = keys::read(path) else { return Ok(()) };
    let kept = key_files::old(path, &old);
    if !kept.exists() {
        keys::write(&kept, &old)?;
    }
    remark(format_args!(
        "The old key is in {}. Keep it for as long as any backup from before now.",
        kept.display()
    ));
    Ok(())
}

/// Whether a run that was interrupted has replaced the key, and has only the file left to move. A key that the venue
/// has not seen may have leaked since, so it is kept only as a spare, in case its message still runs. One that has been in use is
/// removed.
async fn take_up_earlier_run(
    session: &Session,
    sender: SenderId,
    path: &Path,
    next_path: &Path,
) -> Result<bool> {
    if !next_path.exists() {
        return Ok(false);
    }
    let secret = keys::read(next_path)?;
    let next = keys::public(&secret);
    let Some(owner) = session.key_owner(next).await? else {
        fs::rename(next_path, key_files::old(path, &secret))
            .with_context(|| format!("cannot move {}", next_path.display()))?;
        return Ok(false);
    };
    let number = owner.identity.sender;
    ensure!(number == sender, "{} holds a key of sender {number}: move it away", next_path.display());
    let is_in_place = keys::read(path).is_ok_and(|key| keys::public(&key) == next);
    if owner.public_key == next && !is_in_place {
        remark("An earlier run replaced the key, and was interrupted. Finishing that.");
        return Ok(true);
    }
    fs::remove_file(next_path).with_context(|| format!("cannot remove {}", next_path.display()))?;
    Ok(false)
}

/// `own` is the new key, if it takes the place of the one that signs. The gateway may then close the connection
/// before the outcome has come, so a login with the new key counts as one.
async fn send(
    session: &Session,
    sender: SenderId,
    public_key: PublicKey,
    own: Option<SigningKey>,
    key: Option<Key>,
) -> Result<ExitCode> {
    let sending = session
        .send(Action::Admin(Admin::ReplaceKey { sender: sender.0, public_key: Hex(public_key.0) }), key);
    let Some(own) = own else { return sending.await };
    let works = async || {
        tokio::time::sleep(Duration::from_millis(500)).await;
        session.sender.client().login(own.clone()).await.is_ok_and(|login| login.id() == sender)
    };
    tokio::select! {
        code = sending => match code? {
            code if code == ExitCode::from(UNKNOWN_FATE) && works().await => {}
            code => return Ok(code),
        },
        () = async { while !works().await {} } => {}
    }
    Ok(announce_done(session, "the new key logs in"))
}

fn announce_done(session: &Session, evidence: &str) -> ExitCode {
    announce(if session.venue.json { r#"{"replaced":true}"#.into() } else { format!("done: {evidence}") });
    ExitCode::SUCCESS
}
