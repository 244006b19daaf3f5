//! Headless Chromium, driven through its DevTools pipe.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdout, Stdio};

use base64::prelude::*;
use blindmesh_lab::harness::{Launcher, wait_until};
use serde_json::{Value, json};
use tempfile::TempDir;

const LOADED: &str = "document.readyState == 'complete'";

/// One tab. Chromium takes commands on descriptor 3, and answers on 4.
pub struct Browser {
    process: Child,
    answers: BufReader<ChildStdout>,
    session: Value,
    calls: u64,
    _launcher: Launcher,
    _profile: TempDir,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        let (launcher, profile) = (Launcher::new("sh").unwrap(), tempfile::tempdir().unwrap());
        let chromium = "exec chromium --headless --no-sandbox --disable-gpu --disable-background-networking \
            --disable-component-update --no-proxy-server --host-resolver-rules='MAP * ~NOTFOUND, EXCLUDE 127.*' \
            --window-size=1280,900 --user-data-dir=\"$HOME\" --remote-debugging-pipe 3<&0 4>&1 >/dev/null 2>&1";
        let mut command = launcher.command();
        command.args(["-c", chromium]).env("HOME", profile.path()).env("TMPDIR", profile.path());
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let answers = BufReader::new(process.stdout.take().unwrap());

        let mut browser =
            Self { process, answers, session: Value::Null, calls: 0, _launcher: launcher, _profile: profile };
        let tab = browser.call("Target.createTarget", json!({"url": url}))["targetId"].take();
        browser.session =
            browser.call("Target.attachToTarget", json!({"targetId": tab, "flatten": true}))["sessionId"]
                .take();
        browser
    }

    /// The value of some JavaScript.
    pub fn eval(&mut self, script: &str) -> Value {
        self.call("Runtime.evaluate", json!({"expression": script, "returnByValue": true}))["result"]["value"]
            .take()
    }

    /// What a reader sees of the first element that matches, once the whole page is there.
    pub fn text(&mut self, selector: &str) -> String {
        let script = format!(
            "{{ const e = document.querySelector({selector:?}); {LOADED} && e?.checkVisibility() && e.innerText }}"
        );
        self.eval(&script).as_str().unwrap_or_default().split_whitespace().collect::<Vec<_>>().join(" ")
    }

    /// Waits, without reloading, until an element shows this.
    pub fn wait_for(&mut self, selector: &str, text: &str) {
        if wait_until(text, || Ok(self.text(selector).contains(text))).is_err() {
            panic!("{selector} never showed {text:?}. The page says: {}", self.text("body"));
        }
    }

    /// Sets the width of the window, in CSS pixels.
    pub fn resize(&mut self, width: u32) {
        let screen = json!({"width": width, "height": 900, "deviceScaleFactor": 1, "mobile": false});
        self.call("Emulation.setDeviceMetricsOverride", screen);
    }

    /// Puts a line that carries this much between the browser and the page.
    pub fn throttle(&mut self, bytes_per_s: usize) {
        let line = json!({"offline": false, "latency": 0, "downloadThroughput": bytes_per_s, "uploadThroughput": -1});
        self.call("Network.enable", json!({}));
        self.call("Network.emulateNetworkConditions", line);
    }

    /// Types into the search box, and presses Enter.
    pub fn search(&mut self, text: &str) {
        self.eval("document.querySelector('input').select(); document.querySelector('input').focus()");
        self.call("Input.insertText", json!({"text": text}));
        self.call("Input.dispatchKeyEvent", json!({"type": "keyDown", "key": "Enter", "text": "\r"}));
    }

    /// Requires that nothing need be scrolled sideways, on a desk or on a phone. With `$SCREENSHOTS` set to a
    /// folder, it leaves pictures of both there.
    pub fn assert_fits(&mut self, name: &str) {
        for width in [360, 1280] {
            self.resize(width);
            if let Some(folder) = std::env::var_os("SCREENSHOTS") {
                let height = self.eval("Math.min(document.body.scrollHeight, 5000)");
                let clip = json!({"x": 0, "y": 0, "width": width, "height": height, "scale": 1});
                let shot =
                    self.call("Page.captureScreenshot", json!({"captureBeyondViewport": true, "clip": clip}));
                let png = BASE64_STANDARD.decode(shot["data"].as_str().unwrap()).unwrap();
                std::fs::write(Path::new(&folder).join(format!("{name}-{width}.png")), png).unwrap();
            }
            let fits = "[...document.querySelectorAll('html, section')].every(it => it.scrollWidth <= it.clientWidth)";
            assert_eq!(self.eval(fits), true, "{name} is wider than {width}");
        }
    }

    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut call = json!({"id": self.calls, "method": method, "params": params});
        if !self.session.is_null() {
            call["sessionId"] = self.session.clone();
        }
        write!(self.process.stdin.as_ref().unwrap(), "{call}\0").unwrap();
        let messages =
            (&mut self.answers).split(0).map(|json| serde_json::from_slice::<Value>(&json.unwrap()));
        let answer = messages.flatten().find(|message| message["id"] == self.calls);
        answer.expect("Chromium has gone, or is missing: scripts/test.sh installs it")["result"].take()
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        let _ = self.process.kill();
        let _ = self.process.wait();
    }
}
