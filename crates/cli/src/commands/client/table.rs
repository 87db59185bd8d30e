//! Columns for people.

use comfy_table::{Table, presets};
use trimtab_pool::printable;

/// Lines up `rows` under `heading`, with no borders, so that `grep` and `awk` still work.
pub fn columns<const N: usize>(heading: [&str; N], rows: impl IntoIterator<Item = [String; N]>) -> String {
    any_columns(heading.map(str::to_owned).into(), rows.into_iter().map(Vec::from))
}

/// The same for a number of columns that is not fixed.
pub fn any_columns(heading: Vec<String>, rows: impl Iterator<Item = Vec<String>>) -> String {
    // A line break in one user's cell could pass for another user's row.
    let rows = rows.map(|row| row.into_iter().map(|cell| printable(&cell).replace(['\n', '\t'], " ")));
    let mut table = Table::new();
    table.load_style(presets::NOTHING).set_header(heading).add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// A share from 0 to 1, as a percentage.
pub fn percent(share: f64) -> String {
    format!("{:.2}%", 100.0 * share)
}

/// A time in the largest unit of which it has two, as the dashboard writes it.
pub fn duration(seconds: f64) -> String {
    let units = [(86_400.0, "days"), (3600.0, "h"), (60.0, "min")];
    let (size, unit) = units.into_iter().find(|(size, _)| seconds >= 2.0 * size).unwrap_or((1.0, "s"));
    format!("{:.1} {unit}", seconds / size)
}
