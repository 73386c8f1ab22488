//! Formats, signing and sealing.
