//! Serves the trading screen, whose source is in `sdk/screen`.
//!
//! Its files are built apart from the binary, so that `cargo install` needs no Node. They are looked for at each
//! request, so a screen that is built or replaced later needs no restart.

use std::path::{Path, PathBuf};

use axum::extract::Request;
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router, middleware};
use tidewater_config::{Address, ClusterFile, Gateway};
use tidewater_types::GatewayId;
use tower_http::services::ServeDir;

/// Names the folder of the built files, in place of all others.
const VARIABLE: &str = "TIDEWATER_SCREEN";
/// The folder that a release has beside its binary.
const RELEASED: &str = "tidewater-screen";

/// No other site may frame the page, and no text that the page shows can bring in a script.
const HEADERS: [(HeaderName, &str); 4] = [
    (
        header::CONTENT_SECURITY_POLICY,
        "default-src 'self'; connect-src 'self' wss:; img-src 'self' data:; base-uri 'none'; form-action 'none'; \
         frame-ancestors 'none'",
    ),
    (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
    (header::REFERRER_POLICY, "same-origin"),
    // The files keep their names from one release to the next, so that any gateway can answer for another's page.
    (header::CACHE_CONTROL, "no-cache"),
];

/// Where the built files may be.
#[derive(Clone)]
pub struct Files {
    places: Vec<PathBuf>,
    /// The checkout that this binary was built from, if it is among them.
    checkout: Option<&'static Path>,
}

impl Files {
    pub fn of(cluster: &ClusterFile) -> Self {
        match std::env::var_os(VARIABLE).filter(|it| !it.is_empty()) {
            Some(folder) => Self { places: vec![folder.into()], checkout: None },
            None => Self::of_binary(std::env::current_exe().ok(), cluster),
        }
    }

    fn of_binary(binary: Option<PathBuf>, cluster: &ClusterFile) -> Self {
        let released = binary.map(|binary| binary.with_file_name(RELEASED));
        // On a deployed host, the path of somebody's checkout is no place to take a page from.
        let checkout = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3);
        let checkout = checkout.filter(|it| cluster.emulate && it.is_dir());
        let built = checkout.map(|it| it.join("sdk/screen/dist"));
        Self { places: released.into_iter().chain(built).collect(), checkout }
    }

    pub fn find(&self) -> Option<&Path> {
        self.places.iter().map(PathBuf::as_path).find(|folder| folder.join("index.html").is_file())
    }

    /// What to do if [`Self::find`] finds nothing.
    pub fn remedy(&self) -> String {
        match (self.checkout, self.places.first()) {
            (Some(checkout), _) => format!("run {}", checkout.join("scripts/build-screen").display()),
            (None, Some(place)) => {
                format!(
                    "run scripts/build-screen in a checkout, and copy sdk/screen/dist to {}",
                    place.display()
                )
            }
            (None, None) => format!("set {VARIABLE}"),
        }
    }

    async fn serve(self, mut request: Request) -> Response {
        let Some(folder) = self.find() else {
            // Strangers read this, so it names no path.
            let why = "This gateway has no trading screen. Its operator can build one with scripts/build-screen.\n\
                       The API is described at /v1/openapi.json.\n";
            return (StatusCode::NOT_FOUND, why).into_response();
        };
        // After a rollback the right file is the older one, so only its tag may spare a download.
        request.headers_mut().remove(header::IF_MODIFIED_SINCE);
        match ServeDir::new(folder).precompressed_gzip().try_call(request).await {
            Ok(response) => response.into_response(),
            Err(_) => StatusCode::NOT_FOUND.into_response(),
        }
    }
}

/// Serves the page at `/`. It connects to `gateways`, which are URLs that may be relative to its own.
pub fn router(files: Files, gateways: Vec<String>, is_demo: bool) -> Router {
    let serve = get(move |request| files.clone().serve(request));
    Router::new()
        .route("/", serve.clone())
        .route("/screen/{file}", serve)
        .route("/screen/venue.json", get(Json(serde_json::json!({ "gateways": gateways, "demo": is_demo }))))
        .layer(middleware::map_response(async |mut response: Response| {
            response
                .headers_mut()
                .extend(HEADERS.map(|(name, value)| (name, HeaderValue::from_static(value))));
            response
        }))
}

pub fn router_of_gateway(cluster: &ClusterFile, id: GatewayId) -> Router {
    router(Files::of(cluster), gateways_for(cluster, id), false)
}

/// A gateway's screen connects where it was loaded from, and otherwise to the other public gateways.
fn gateways_for(cluster: &ClusterFile, id: GatewayId) -> Vec<String> {
    let others = cluster.gateway_ids().filter(|&other| other != id).map(|other| cluster.gateway(other));
    let mut gateways = vec!["/".to_owned()];
    for url in others.filter(|it| !it.private).map(public_url) {
        if !gateways.contains(&url) {
            gateways.push(url);
        }
    }
    gateways
}

fn public_url(gateway: &Gateway) -> String {
    let named = gateway.names.first().and_then(|name| Address::new(name, gateway.http.port()).ok());
    format!("https://{}", named.as_ref().unwrap_or(&gateway.http))
}

#[cfg(test)]
mod tests {
    use std::fs;

    use tidewater_config::{Edit, Folder, HostList};

    use super::*;

    fn deployed(folder: &Path) -> ClusterFile {
        let hosts = HostList::load(&Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../deploy/hosts.toml"))
            .unwrap();
        hosts.provision_replacing(&Folder::new(folder), &Edit::default()).unwrap().0
    }

    #[test]
    fn a_page_learns_of_the_public_gateways_by_their_names_and_of_no_private_one() {
        let folder = tempfile::tempdir().unwrap();
        let mut cluster = deployed(folder.path());
        cluster.gateways[1].names = vec!["trade.example.com".into()];
        let named = format!("https://trade.example.com:{}", cluster.gateways[1].http.port());
        let unnamed = format!("https://{}", cluster.gateways[2].http);
        assert_eq!(gateways_for(&cluster, GatewayId(0)), ["/", &named, &unnamed]);
    }

    #[test]
    fn a_deployed_gateway_takes_files_only_from_beside_its_binary() {
        let folder = tempfile::tempdir().unwrap();
        let (cluster, beside) = (deployed(folder.path()), folder.path().join("tidewater-screen"));
        let binary = Some(folder.path().join("tidewater"));
        let files = Files::of_binary(binary.clone(), &cluster);
        assert_eq!((files.places.len(), files.find()), (1, None));

        fs::create_dir(&beside).unwrap();
        fs::write(beside.join("index.html"), "").unwrap();
        assert_eq!(files.find(), Some(&*beside));
        let local = Files::of_binary(binary, &ClusterFile { emulate: true, ..cluster });
        assert_eq!((local.places.len(), local.find()), (2, Some(&*beside)));
    }
}
