"""The replicated log: payload-agnostic, leaderless, and acknowledged after two fsyncs. See docs/log.md."""
