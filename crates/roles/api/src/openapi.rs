//! The parts of the OpenAPI description that no one route supplies.

use std::collections::BTreeMap;

use tidewater_json::{Answer, Reply, Request};
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityScheme};
use utoipa::openapi::{Content, Ref, RefOr, Response, ResponseBuilder};
use utoipa::{IntoResponses, Modify, OpenApi};

use crate::failure::Failure;

#[derive(OpenApi)]
#[openapi(
    info(title = "Tidewater", version = "1", description = "Trading and queries over HTTP. \
        The schemas `Request` and `Reply` are the messages of the WebSocket at `/v1/ws`."),
    components(schemas(Request, Reply, Answer, Failure)),
    security(("token" = [])),
    modifiers(&BearerToken),
)]
pub struct Description;

struct BearerToken;

impl Modify for BearerToken {
    fn modify(&self, description: &mut utoipa::openapi::OpenApi) {
        let scheme = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
        description.components.get_or_insert_default().add_security_scheme("token", scheme);
        description.info.license = None;
    }
}

/// The responses of every query.
pub struct Answers;

impl IntoResponses for Answers {
    fn responses() -> BTreeMap<String, RefOr<Response>> {
        let responses = [("200", "The answer", "Answer"), ("default", "Why there is no answer", "Failure")];
        BTreeMap::from(responses.map(|(status, description, schema)| {
            let content = Content::new(Some(Ref::from_schema_name(schema)));
            let response =
                ResponseBuilder::new().description(description).content("application/json", content);
            (status.to_owned(), response.into())
        }))
    }
}
