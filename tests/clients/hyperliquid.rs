//! Hyperliquid's own clients, at the versions that `tests/hyperliquid/requirements.txt` pins.

use std::path::Path;

use tokio::process::Command;

use crate::python::succeeds;
use crate::support::Venue;

#[tokio::test(flavor = "multi_thread")]
async fn its_sdk_and_ccxt_trade_unmodified() {
    let tests = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/hyperliquid");
    let environment = Path::new(env!("CARGO_TARGET_TMPDIR")).join("hyperliquid");
    let python = |arguments: &str| {
        let mut python = Command::new(environment.join("bin/python"));
        python
            .args(arguments.split(' '))
            .current_dir(&tests)
            .env("PYTHONDONTWRITEBYTECODE", "1")
            .kill_on_drop(true);
        python
    };
    if !environment.join("bin/pip").exists() {
        succeeds(Command::new("python3").args(["-m", "venv"]).arg(&environment)).await;
    }
    succeeds(&mut python("-m pip install --quiet --disable-pip-version-check -r requirements.txt")).await;

    let venue = Venue::start().await;
    let mut pytest = python("-m pytest -q -p no:cacheprovider --tb short");
    pytest.env("TIDEWATER_DIR", venue.path()).env("TIDEWATER", env!("CARGO_BIN_EXE_tidewater"));
    tokio::time::timeout(std::time::Duration::from_secs(600), succeeds(&mut pytest))
        .await
        .expect("a test hangs");
}
