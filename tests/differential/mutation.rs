//! Changes the structure of one CBOR item at a time, and keeps the encoding well formed.

use minicbor::Decoder;

const BREAK: &[u8] = &[0xff];

fn encode_header(major_type: u8, argument: u64) -> Vec<u8> {
    let mut header = minicbor::to_vec(argument).unwrap();
    header[0] |= major_type << 5;
    header
}

fn split_items(bytes: &[u8]) -> Vec<&[u8]> {
    let (mut decoder, mut items) = (Decoder::new(bytes), Vec::new());
    while decoder.position() < bytes.len() {
        let start = decoder.position();
        decoder.skip().unwrap();
        items.push(&bytes[start..decoder.position()]);
    }
    items
}

/// Returns the mutants of `item`, which has only definite lengths, each with a description.
pub fn list_mutants(item: &[u8]) -> Vec<(String, Vec<u8>)> {
    let (major_type, code) = (item[0] >> 5, item[0] & 0x1f);
    let (header, content) =
        item.split_at(1 + code.checked_sub(24).map_or(0, |exponent| 1 << exponent));
    let argument: u64 = minicbor::decode(&[&[code], &header[1..]].concat()).unwrap();
    let resize = |argument, content: &[&[u8]]| {
        [encode_header(major_type, argument), content.concat()].concat()
    };
    let indefinite_header = &[major_type << 5 | 0x1f];
    let mut mutants = vec![
        ("null", vec![0xf6]),
        ("negative", vec![0x20]),
        ("set tag", [&[0xd9, 1, 2], item].concat()),
    ];
    let children = if (4..=6).contains(&major_type) {
        split_items(content)
    } else {
        Vec::new()
    };
    if major_type < 7 {
        mutants.push((
            "wide header",
            [
                &[major_type << 5 | 27],
                &argument.to_be_bytes()[..],
                content,
            ]
            .concat(),
        ));
    }
    match major_type {
        0 | 1 | 6 => mutants.extend(
            [argument + 1, 1 << 16, 1 << 32, u64::MAX]
                .map(|argument| ("other number", resize(argument, &[content]))),
        ),
        2 | 3 => mutants.extend([
            ("empty", resize(0, &[])),
            ("longer", resize(argument + 1, &[content, b"a"])),
            (
                "much longer",
                resize(argument + 130, &[content, &[b'a'; 130]]),
            ),
            ("chunked", [indefinite_header, item, BREAK].concat()),
        ]),
        4 | 5 => {
            mutants.extend([
                ("empty", resize(0, &[])),
                ("indefinite", [indefinite_header, content, BREAK].concat()),
            ]);
            if let Some(last) = children
                .rchunks(usize::from(major_type) - 3)
                .next()
                .map(<[_]>::concat)
            {
                mutants.push(("repeated entry", resize(argument + 1, &[content, &last])));
                mutants.push((
                    "missing entry",
                    resize(argument - 1, &[&content[..content.len() - last.len()]]),
                ));
            }
        }
        _ => {}
    }
    let mut mutants = Vec::from_iter(
        mutants
            .into_iter()
            .map(|(name, bytes)| (format!(" {name}"), bytes)),
    );
    for (index, child) in children.iter().enumerate() {
        let (prefix, suffix) = (children[..index].concat(), children[index + 1..].concat());
        mutants.extend(list_mutants(child).into_iter().map(|(name, bytes)| {
            (
                format!("/{index}{name}"),
                [header, &prefix, &bytes, &suffix].concat(),
            )
        }));
    }
    mutants
}
