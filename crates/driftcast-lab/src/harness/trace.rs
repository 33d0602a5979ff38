//! Frames in words, for following one device through a run.

use driftcast_core::wire::Part;

pub(super) fn describe(mut frame: &[u8]) -> String {
    let mut words = vec![format!("{} B", frame.len())];
    while !frame.is_empty() {
        let Some(part) = Part::take(&mut frame) else {
            words.push("malformed".to_owned());
            break;
        };
        words.push(match part {
            Part::Head(head) => format!("Head({} B)", head.len()),
            Part::Piece(piece) => format!("Piece({} B)", piece.len()),
            Part::Shard(shard) => format!("Shard({}, {:?})", shard.point, shard.shape),
            Part::Slice(slice) => format!("Slice({})", slice.number),
            Part::Branch { tag, branch } => {
                format!(
                    "{}({}, {:?})",
                    if branch.has_symbols { "Symbols" } else { "Nodes" },
                    hex::encode(tag),
                    branch.span
                )
            }
            other => format!("{other:?}"),
        });
    }
    words.join(", ")
}
