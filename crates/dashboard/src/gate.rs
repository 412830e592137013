//! Decides which requests are served, and adds security headers to every response.

use std::net::IpAddr;
use std::sync::Arc;

use axum::extract::{Request, State};
use axum::http::{HeaderName, HeaderValue, StatusCode, header};
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};

/// The page shows names that users chose. In case one of them becomes markup, it may load and run
/// only what this server sends.
const POLICY: &str = "default-src 'self'; img-src 'self' data:; frame-ancestors 'none'";

pub(crate) struct Gate {
    /// The token is kept as a hash, because hashes are compared in constant time.
    token: blake3::Hash,
    is_local: bool,
    /// The cookie's name. It includes our port, because browsers share cookies among all ports of a
    /// host.
    cookie: String,
}

impl Gate {
    pub fn new(token: &str, is_local: bool, port: u16) -> Self {
        let token = blake3::hash(token.as_bytes());
        Self { token, is_local, cookie: format!("stencil{port}=") }
    }

    /// The refusal or the redirection for a request, or `None` if the request is to be served.
    fn stop(&self, request: &Request) -> Option<Response> {
        let header = |name| request.headers().get(name).and_then(|v| v.to_str().ok()).unwrap_or("");
        // Any web site could point a name of its own at 127.0.0.1.
        if self.is_local && !is_loopback(header(header::HOST)) {
            let why = "Open this as localhost, or give `stencil dashboard` a --token-file.\n";
            return Some((StatusCode::FORBIDDEN, why).into_response());
        }
        let is_right = |given: &&str| blake3::hash(given.as_bytes()) == self.token;
        let query = request.uri().query().unwrap_or("").split('&');
        if let Some(given) = query.filter_map(|pair| pair.strip_prefix("token=")).find(is_right) {
            let cookie = format!("{}{given}; HttpOnly; SameSite=Lax; Path=/", self.cookie);
            let headers = [(header::SET_COOKIE, cookie), (header::LOCATION, ".".to_owned())];
            return Some((StatusCode::SEE_OTHER, headers).into_response());
        }
        let cookies = header(header::COOKIE).split("; ");
        let bearer = header(header::AUTHORIZATION).strip_prefix("Bearer ");
        let mut given = cookies.filter_map(|pair| pair.strip_prefix(&self.cookie)).chain(bearer);
        let why = "Add ?token=... to the address, or send it as a bearer token.\n";
        given.find(is_right).is_none().then(|| (StatusCode::UNAUTHORIZED, why).into_response())
    }
}

pub(crate) async fn guard(State(gate): State<Arc<Gate>>, request: Request, next: Next) -> Response {
    let mut response = match gate.stop(&request) {
        Some(response) => response,
        None => next.run(request).await,
    };
    let headers: [(HeaderName, _); 3] = [
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, v)| (name, HeaderValue::from_static(v))));
    response
}

fn is_loopback(host: &str) -> bool {
    let name = match host.strip_prefix('[') {
        Some(bracketed) => bracketed.split(']').next(),
        None => host.split(':').next(),
    };
    name.is_some_and(|name| {
        name == "localhost" || name.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    fn verdict(is_local: bool, uri: &str, name: HeaderName, value: &str) -> u16 {
        let request = Request::get(uri).header(name, value).body(().into()).unwrap();
        Gate::new("secret", is_local, 80)
            .stop(&request)
            .map_or(200, |response| response.status().as_u16())
    }

    #[test]
    fn on_the_loopback_no_other_host_may_be_named_and_the_token_is_needed_too() {
        let of = |host| verdict(true, "/?token=secret", header::HOST, host);
        assert_eq!(["localhost:1", "127.0.0.1", "[::1]:80"].map(of), [303; 3]);
        assert_eq!(verdict(true, "/", header::HOST, "localhost"), 401);
        assert_eq!(
            ["localhost.evil.org", "127.0.0.1.evil.org:80", "10.0.0.1", ""].map(of),
            [403; 4]
        );
    }

    #[test]
    fn a_token_is_needed_whole() {
        let of = |uri, name, value| verdict(false, uri, name, value);
        assert_eq!(of("/?token=secret", header::HOST, "a"), 303);
        assert_eq!(of("/metrics", header::AUTHORIZATION, "Bearer secret"), 200);
        assert_eq!(of("/", header::COOKIE, "a=b; stencil80=secret"), 200);
        assert_eq!(of("/?token=secre", header::HOST, "localhost"), 401);
        assert_eq!(of("/?token=", header::AUTHORIZATION, "Bearer "), 401);
        assert_eq!(of("/", header::COOKIE, "stencil80=secrets"), 401);
    }
}
