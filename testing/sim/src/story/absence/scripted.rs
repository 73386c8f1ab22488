//! Races that chance would seldom bring about.
