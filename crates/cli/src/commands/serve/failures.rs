//! Errors as the command line's JSON, with the nearest HTTP status.

use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::{Json, body};
use sealrun_client::Job;
use utoipa::ToSchema;

use crate::failure;

pub type Answer<T> = Result<T, Failure>;

pub struct Failure(pub anyhow::Error);

/// It has the job's fields too, if there is a job.
#[derive(ToSchema)]
#[expect(dead_code, reason = "it describes what `failure::report` gives")]
pub struct Report {
    #[schema(inline)]
    error: Cause,
}

#[derive(ToSchema)]
#[expect(dead_code)]
struct Cause {
    /// As the command line has it.
    code: String,
    message: String,
    /// The earlier job that kept the request from being sent.
    job: Option<Job>,
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        Self(error.into())
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        let report = failure::report(&self.0);
        let status = match report["error"]["code"].as_str().unwrap_or_default() {
            "usage" | "bad_sheet" | "bad_input" | "bad_source" | "bad_ttl" | "bad_cursor"
            | "bad_replace" | "ambiguous_job" => StatusCode::BAD_REQUEST,
            "bad_token" => StatusCode::UNAUTHORIZED,
            "other_origin" | "not_allowed" | "denied" | "not_ours" => StatusCode::FORBIDDEN,
            "unknown_worker" | "no_such_job" | "no_such_key" | "no_such_file" | "no_result" => {
                StatusCode::NOT_FOUND
            }
            "already_open" | "repeated_job" | "other_worker" | "withdrawn" | "key_taken"
            | "key_held" | "pending" | "not_over" | "file_exists" | "folder_busy" => {
                StatusCode::CONFLICT
            }
            "expired" | "deleted" | "lost" => StatusCode::GONE,
            "too_large" => StatusCode::PAYLOAD_TOO_LARGE,
            "unreachable" | "result_unavailable" | "home_locked" | "left_quota" => {
                StatusCode::SERVICE_UNAVAILABLE
            }
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        (status, Json(report)).into_response()
    }
}

/// The framework's own refusals are plain text.
pub async fn as_json(response: Response) -> Response {
    let kind = response.headers().get(header::CONTENT_TYPE);
    let status = response.status();
    if !status.is_client_error() || kind.is_some_and(|it| it == "application/json") {
        return response;
    }
    let text = body::to_bytes(response.into_body(), 4096).await.unwrap_or_default();
    let why = anyhow::anyhow!("{status}: {}", String::from_utf8_lossy(&text));
    let code = if status == StatusCode::PAYLOAD_TOO_LARGE { "too_large" } else { "usage" };
    (status, Failure(failure::coded(code, why))).into_response()
}
