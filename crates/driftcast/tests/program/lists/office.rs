//! An issuer's write API, and a client that checks every reply against `docs/openapi.json`.

use std::collections::BTreeSet;
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::{LazyLock, Mutex};

use serde_json::Value;
use ureq::http::Request;

use crate::support::{DEADLINE, Device, Fleet, Process, address, driftcast, succeeds, wait_until};

pub static OPENAPI: LazyLock<Value> =
    LazyLock::new(|| serde_json::from_str(include_str!("../../../../../docs/openapi.json")).unwrap());

/// `driftcast list VERB DIR cards`.
pub fn list(verb: &str, dir: &Path) -> Command {
    let mut command = driftcast();
    command.args(["list", verb]).arg(dir).arg("cards");
    command
}

/// Adds a service to the fleet's tokens file.
pub fn token(fleet: &Fleet, service: &str, rights: &str) -> String {
    let mut command = driftcast();
    succeeds(command.args(["list", "token"]).arg(fleet.path("tokens")).arg(service).args(rights.split(' ')))
        .trim()
        .into()
}

#[track_caller]
pub fn wait_for_answer(device: &Device, id: &str, is_listed: bool) {
    let status = || list("check", &device.data).arg(id).output().unwrap().status.code();
    wait_until(&format!("the device's answer for {id} is {is_listed}"), || status() == Some(is_listed.into()));
}

pub struct Office {
    pub at: SocketAddr,
    pub daemon: Process,
    agent: ureq::Agent,
    /// The operation and the status of each reply so far.
    pub exercised: Mutex<BTreeSet<(String, String)>>,
}

pub struct Reply {
    pub status: u16,
    pub state: String,
    pub body: Value,
}

impl Office {
    /// `run` is an `issuer run` with its links.
    pub fn start(fleet: &Fleet, run: &mut Command) -> Self {
        let at = address();
        run.arg(format!("--write-api={at}")).arg("--write-tokens").arg(fleet.path("tokens"));
        let mut daemon = Process::spawn(run, fleet.path(format!("{}.log", at.port())));
        wait_until("the write API listens", || {
            assert!(daemon.is_alive(), "the daemon has exited");
            TcpStream::connect(at).is_ok()
        });
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        Self { at, daemon, agent: config.timeout_global(Some(DEADLINE)).build().into(), exercised: Mutex::default() }
    }

    /// `line` is a method and a path below `/lists/`, and may go on with a body.
    #[track_caller]
    pub fn ask(&self, token: &str, line: &str, state: Option<&str>) -> Reply {
        self.try_ask(token, line, state).unwrap()
    }

    pub fn try_ask(&self, token: &str, line: &str, state: Option<&str>) -> Result<Reply, ureq::Error> {
        let (method, rest) = line.split_once(' ').unwrap();
        let (path, body) = rest.split_once(' ').unwrap_or((rest, ""));
        let request = Request::builder().method(method).uri(format!("http://{}/lists/{path}", self.at));
        let request = state.iter().fold(request, |request, state| request.header("If-Match", *state));
        let (head, mut body) =
            self.agent.run(request.header("Authorization", format!("Bearer {token}")).body(body)?)?.into_parts();
        let (status, text) = (head.status.as_u16(), body.read_to_string()?);
        let header = |name: &str| head.headers.get(name).map(|value| value.to_str().unwrap());
        let kind = header("Content-Type").unwrap().split(';').next().unwrap();
        let body = if kind == "application/json" && method != "HEAD" {
            serde_json::from_str(&text).unwrap()
        } else {
            Value::from(text)
        };

        let operation = &OPENAPI["paths"][if path.contains('/') { "/lists/{class}/{id}" } else { "/lists/{class}" }]
            [method.to_lowercase()];
        if let Some(name) = operation["operationId"].as_str() {
            let documented = resolved(&operation["responses"][status.to_string()]);
            assert!(documented.is_object(), "{name} gave {status}, which is not documented: {body}");
            assert!(documented["headers"].as_object().iter().flat_map(|all| all.keys()).all(|it| header(it).is_some()));
            assert!(method == "HEAD" || fits(&body, &documented["content"][kind]["schema"]), "{name} gave {body}");
            self.exercised.lock().unwrap().insert((name.into(), status.to_string()));
        }
        Ok(Reply { status, state: header("ETag").unwrap_or_default().into(), body })
    }
}

fn resolved(node: &Value) -> &Value {
    node["$ref"].as_str().map_or(node, |path| OPENAPI.pointer(&path[1..]).unwrap())
}

/// Knows only the parts of JSON Schema that the file's replies use.
fn fits(value: &Value, schema: &Value) -> bool {
    let schema = resolved(schema);
    match (value, schema["type"].as_str()) {
        (Value::Bool(_), Some("boolean")) => true,
        (Value::String(_), Some("string")) => schema["enum"].as_array().is_none_or(|all| all.contains(value)),
        (Value::Array(items), Some("array")) => items.iter().all(|item| fits(item, &schema["items"])),
        (Value::Object(fields), Some("object")) => {
            schema["required"].as_array().unwrap().iter().all(|name| fields.contains_key(name.as_str().unwrap()))
                && fields.iter().all(|(name, field)| fits(field, &schema["properties"][name]))
        }
        _ => false,
    }
}
