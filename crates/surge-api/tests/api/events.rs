use super::*;

pub struct EventReader {
    response: reqwest::Response,
    buffer: String,
    pub last_id: String,
}

impl EventReader {
    async fn connect(fixture: &Fixture, query: &str, last_id: &str) -> Self {
        Self::send(
            fixture.begin_request(Method::GET, &format!("/v1/events?{query}")),
            last_id,
        )
        .await
    }

    pub async fn new(request: RequestBuilder) -> Self {
        Self {
            response: request.send().await.unwrap(),
            buffer: String::new(),
            last_id: String::new(),
        }
    }

    pub async fn send(request: RequestBuilder, last_id: &str) -> Self {
        let mut reader = Self::new(request.header("Last-Event-ID", last_id)).await;
        assert_eq!(reader.read_event().await["type"], "sync");
        reader
    }

    /// Returns `None` for a message without data.
    pub async fn read_message(&mut self) -> Option<Value> {
        while !self.buffer.contains("\n\n") {
            self.buffer += str::from_utf8(&self.response.chunk().await.unwrap().unwrap()).unwrap();
        }
        let text: String = self
            .buffer
            .drain(..self.buffer.find("\n\n").unwrap() + 2)
            .collect();
        let get_field = |prefix| text.lines().find_map(|line| line.strip_prefix(prefix));
        if self.response.url().path() != "/v1/feed/pending" {
            self.last_id = get_field("id: ").unwrap().into();
        }
        let event: Value = serde_json::from_str(get_field("data: ")?).unwrap();
        assert_eq!(event["type"], get_field("event: ").unwrap());
        Some(event)
    }

    pub async fn read_event(&mut self) -> Value {
        loop {
            if let Some(event) = self.read_message().await {
                return event;
            }
        }
    }

    pub async fn expect_events(&mut self, expected: &[(&str, u64)]) {
        for expected_event in expected {
            let event = self.read_event().await;
            assert_eq!(
                json!([event["type"], event["height"]]),
                json!(expected_event)
            );
        }
    }
}

/// Starts a node with blocks 1 and 2, and a client that has read them.
async fn start_with_reader() -> (Fixture, EventReader) {
    let mut fixture = Fixture::start().await;
    fixture.include_transactions(&[]);
    let mut reader = EventReader::connect(&fixture, "", "").await;
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    reader.expect_events(&[("block", 1), ("block", 2)]).await;
    (fixture, reader)
}

#[tokio::test]
async fn live_and_resumed_streams_report_a_rollback() {
    let (mut fixture, live) = start_with_reader().await;
    fixture.view.unconfirmed.pop();
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(1);
    let resumed = EventReader::connect(&fixture, "", &live.last_id).await;
    for mut reader in [live, resumed] {
        reader
            .expect_events(&[("rollback", 1), ("confirmation", 1)])
            .await;
        let block = reader.read_event().await;
        assert_eq!(
            (&block["hash"], &block["adopted_at_ms"]),
            (&json!(fixture.view.tip().hash), &json!(7_000))
        );
    }
}

#[tokio::test]
async fn client_resumes_on_a_node_that_never_saw_its_fork() {
    let (mut first, mut reader) = start_with_reader().await;
    first.confirm_blocks(1);
    reader.expect_events(&[("confirmation", 1)]).await;

    let mut second = Fixture::start().await;
    let mut reader = EventReader::connect(&second, "", &reader.last_id).await;
    second.include_transactions(&[]);
    second.include_transactions(&[]);
    second.confirm_blocks(2);
    reader
        .expect_events(&[("rollback", 1), ("block", 2), ("confirmation", 2)])
        .await;
}

#[tokio::test]
async fn history_replays_from_a_height() {
    let (mut fixture, _) = start_with_reader().await;
    fixture.include_transactions(&[]);
    fixture.confirm_blocks(2);
    let mut reader = EventReader::connect(&fixture, "from_height=2", "").await;
    reader
        .expect_events(&[("block", 2), ("confirmation", 2), ("block", 3)])
        .await;
    assert_eq!(
        send_request(
            fixture
                .begin_request(Method::GET, "/v1/events")
                .header("Last-Event-ID", "7")
        )
        .await
        .0,
        400
    );
}

#[tokio::test]
async fn a_node_that_catches_up_sends_nothing_below_from_height() {
    let mut fixture = Fixture::start().await;
    let live = EventReader::connect(&fixture, "from_height=3", "").await;
    let resumed = EventReader::connect(&fixture, "", &live.last_id).await;
    fixture.include_transactions(&[]);
    fixture.include_transactions(&[&fixture.network.create_payment(0)]);
    let on_fork = EventReader::connect(&fixture, "from_height=3", "").await;
    fixture.view.unconfirmed.pop();
    fixture.include_transactions(&[]);
    fixture.include_transactions(&[]);
    let at_tip = EventReader::connect(&fixture, "from_height=3", "").await;
    fixture.confirm_blocks(3);
    for mut reader in [live, resumed, on_fork, at_tip] {
        reader
            .expect_events(&[("block", 3), ("confirmation", 3)])
            .await;
    }
}
