//! A mirror in a bucket.

use std::process::Command;

use super::machine::{Machine, STATE};
use super::server::{Server, client};
use super::weed::KEYS;
use crate::mirrors::web::{Answer, Web};
use crate::support::{Fleet, Process, fails, noise, succeeds, wait_until};

const MIRROR: &str = "s3://fleet/mirror";

/// Stands for a CDN that has leave to read the bucket.
fn cdn(server: &Server) -> Web {
    let (web, at) = (Web::start("/none".into()), server.at);
    web.behave(move |request, _| {
        let mut curl = Command::new("curl");
        curl.env_clear().args(["-s", "-w", "%{http_code}", "--aws-sigv4", "aws:amz:us-east-1:s3", "--user"]);
        curl.arg(format!("{}:{}", KEYS[0].1, KEYS[1].1)).args(["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]);
        curl.args(request.range.map(|(first, last)| format!("-r{first}-{last}")));
        let mut body = curl.arg(format!("http://{at}/fleet/mirror/{}", request.path)).output().unwrap().stdout;
        let status = String::from_utf8(body.split_off(body.len() - 3)).unwrap();
        Answer::new(status.parse().unwrap(), body)
    });
    web
}

#[test]
#[ignore = "needs weed"]
fn two_issuers_keep_one_mirror_in_a_bucket_and_none_in_their_own_prefix() {
    let (fleet, server) = (Fleet::new(), Server::start());
    let first = Machine::first(&fleet, &server);
    let second = first.add(&fleet, &server, "second");
    for place in [STATE, "s3://fleet/issuer/mirror", "s3://fleet"] {
        fails(first.command("run").args(["--mirror", place]), "has the issuer's state");
    }
    let start = |machine: &Machine| {
        Process::spawn(machine.command("run").args(["--mirror", MIRROR]), machine.dir.with_extension("log"))
    };
    let ([first_daemon, _second_daemon], cdn, truck) =
        ([&first, &second].map(start), cdn(&server), fleet.device("truck"));
    let _truck = truck.start_as(truck.run_command(&[cdn.link()]).env_clear());
    first.publish("maps", &noise(600_000, 1));
    second.publish("list", &super::list(0));
    truck.wait_for("maps", &noise(600_000, 1));
    truck.wait_for("list", &super::list(0));
    first_daemon.kill();
    second.publish("list", &super::list(1));
    truck.wait_for("list", &super::list(1));

    // A gateway is not told where the issuer's state is.
    let (gateway, mut run) = (fleet.device("gateway"), client(server.at));
    run.args(["device", "run", "--mirror", STATE, "--trust"]).arg(&gateway.trust).arg(&gateway.data);
    let _gateway = gateway.start_as(&mut run);
    let problem = || gateway.status()["transports"][0]["problem"].to_string();
    wait_until("it refuses the place", || problem().contains("other files"));
    fails(&mut second.command("status"), "no answer from");
    first.dismiss();
    succeeds(&mut second.command("status"));
}
