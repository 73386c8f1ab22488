//! Throwaway.
use std::{collections::BTreeMap, io::Write, sync::{Mutex, OnceLock}, time::{Duration, SystemTime}};
type Map = BTreeMap<(u64, &'static str, &'static str), (u64, u64)>;
static MAP: Mutex<Map> = Mutex::new(BTreeMap::new());
pub fn add(a: &'static str, b: &'static str, v: u64) {
    static ON: OnceLock<bool> = OnceLock::new();
    let on = ON.get_or_init(|| {
        let Ok(path) = std::env::var("X_CENSUS") else { return false };
        std::thread::spawn(move || loop {
            std::thread::sleep(Duration::from_secs(2));
            let map = std::mem::take(&mut *MAP.lock().unwrap());
            if map.is_empty() { continue; }
            let text: String = map.iter().map(|((t, a, b), (n, v))| format!("{t} {a}.{b} {n} {v}\n")).collect();
            let _ = std::fs::OpenOptions::new().create(true).append(true).open(&path).map(|mut f| f.write_all(text.as_bytes()));
        });
        true
    });
    if !*on { return; }
    let t = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 / 250;
    let mut map = MAP.lock().unwrap();
    let e = map.entry((t, a, b)).or_default();
    e.0 += 1; e.1 += v;
}
#[macro_export]
macro_rules! xv { ($n:literal, $d:expr) => {{ static V: std::sync::OnceLock<u64> = std::sync::OnceLock::new(); *V.get_or_init(|| std::env::var($n).ok().and_then(|v| v.parse().ok()).unwrap_or($d)) }}; }
#[macro_export]
macro_rules! xms { ($n:literal, $d:expr) => { std::time::Duration::from_millis($crate::xv!($n, $d)) }; }
