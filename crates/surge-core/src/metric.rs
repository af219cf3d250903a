//! The samples of the protocol's counters and gauges.

/// One sample of a protocol counter or gauge.
#[derive(Clone, Debug)]
pub struct Metric {
    /// Prometheus name without the `surge_` prefix. The name of a counter ends in `_total`.
    pub name: &'static str,
    pub help: &'static str,
    pub label: Option<(&'static str, String)>,
    pub value: u64,
}

impl Metric {
    pub fn new(name: &'static str, help: &'static str, value: u64) -> Self {
        Self {
            name,
            help,
            label: None,
            value,
        }
    }

    pub fn with_label(mut self, key: &'static str, value: impl ToString) -> Self {
        self.label = Some((key, value.to_string()));
        self
    }
}

/// Creates an array of [`Metric`]s from `name: value` entries. Each doc comment is the help text.
#[macro_export]
macro_rules! list_metrics {
    ($(#[doc = $help:literal] $name:ident: $value:expr,)*) => {
        [$($crate::Metric::new(stringify!($name), $help.trim_ascii(), $value)),*]
    };
}
