"""Random chat templates, which use all that trimtab renders and some of what it refuses."""

import random

TEXTS = [
    *[
        "",
        " ",
        "a",
        "b",
        "ab",
        "a b",
        "a,b,,c",
        "B a",
        "\n",
        "12",
        " -3 ",
        "1.5",
        "1e3",
        "1_0",
        "٣",
        "nan",
        "+7",
        ".5",
    ],
    *[
        "\x1f it's a\u00a0b_c\r\n\nd\u2028e\u200b \x1c",
        "<\"&'>",
        "\u0301x\U000e0001\x7f\n",
        "x-y (z)\n\n w\x85",
    ],
    *[
        "ǆa ǅ",
        "ßa",
        "aΣ ΑΣ.Σa",
        "İı",
        "ქა",
        "Я б",
        "😀\ufdd0",
        "\U0001fae8",
        "%s",
        "%d%% %s",
        "%.1f %02d",
        "{} {}",
        "{0}{{{a}",
    ],
    *["role", "content", "items", "pop", "upper", "0", "a.b", "a,b"],
]
NUMBERS = [
    0,
    1,
    2,
    3,
    -1,
    -2,
    7,
    2**53 + 1,
    2**70,
    10**40,
    0.0,
    -0.0,
    1.0,
    2.5,
    -0.5,
    0.1,
    1e16,
    1e-5,
    2.0**-25,
]
MAPS = [
    {},
    {"a": 1, "b": "x"},
    {"b": 2, "A": None, "Я": [1], "б": 0},
    {"items": {"a": {"b": 3}}, "pop": 1, "a": "Q"},
]
LISTS = [
    [],
    [1, 2, 3],
    ["b", "A", "a", "B"],
    [1, 1.0, True, 0],
    [[2, "a"], [1, "b"]],
    MAPS,
    MAPS[1::2],
    [None, ""],
]
MESSAGES = [
    {
        "role": "user",
        "content": "What is a thing made from, and why is it?",
        "texts": TEXTS,
        "numbers": NUMBERS,
        "maps": MAPS,
        "lists": LISTS,
    },
    {"role": "assistant", "content": "That."},
]
# `t` is a text, `n` a number, `i` a small integer, `l` a list, `m` a map and `x` anything.
FORMS = {
    "t": """$t + $t; $x ~ $x; $t * $i; $t % $x; $t % ($x, $x); $t[$i]; $t[$i:]; $t[$i:$i:$i]; $t[::-1]; $x | string; $x | safe;
        $x | e; $x | trim; $t | trim($t); $x | upper; $x | lower; $x | title; $x | capitalize; $x | replace($t, $x);
        $t | replace($t, $t, $i); $t | indent; $t | indent($i, $x, $x); $t | indent($t, blank=true); $l | join; $l | join($t);
        $l | join($t, attribute=$t); $x | tojson; $x | tojson(indent=$i); $x | tojson($x, sort_keys=$x); $t | reverse;
        $x | tojson(indent=$t, separators=($t, $t)); $t | format($x); $t.format($x, $x, a=$x); $t.strip(); $t.lstrip($t);
        $t.rstrip($t); $t.strip(none); $t.upper(); $t.lower(); $t.title(); $t.capitalize(); $t.replace($t, $t); $t.join($l);
        $t.removeprefix($t); $t.removesuffix($t); $t | center(9); $t.zfill(3); $x | pprint; f($x); f(b=$x); f($x, $x);
        f(*$l); f(**$m)""",
    "n": """$n + $n; $n - $n; $n * $n; $n / $n; $n // $n; $n % $n; $n ** $i; -$n; +$n; $n | abs; $n | round; $n | round($i);
        $x | int; $x | float; $t | int($x); $t | float; $l | sum; $l | sum(start=$x); $l | sum(attribute=$t); $i""",
    "i": """$x | length; $t.count($t); $t.find($t); $t.rfind($t); $t.index($t); $l.index($x); $l.count($x); $i + $i; $i - $i;
        loop.index; loop.index0; loop.revindex; loop.revindex0; loop.length""",
    "l": """[$x, $x]; [$t, $t, $t]; [$n, $n, $n]; ($x,); ($x, $x); (); $l + $l; $l * $i; $l[$i:]; $l[:$i]; $l[$i:$i:$i]; $l.copy();
        range($i); range($i, $i); range($i, $i, $i); $m.keys(); $m.values(); $m.items(); $m | items; $m | items | list; $x | list;
        $l | reverse; $l | reverse | list; $l | sort; $l | sort($x, $x); $l | sort(attribute=$t); $l | unique | list;
        $l | unique(true, $i) | list; $m | dictsort; $m | dictsort($x, 'value', $i); $l | map('string'); $l | map('e') | list;
        $l | map('default', $x, true) | list; $l | map(attribute=$t) | list; $l | map(attribute=$i, default=$x) | list;
        $l | select; $l | reject | list; $l | select('ge', $x) | list; $l | reject('in', $x) | list; $l | selectattr($t) | list;
        $l | rejectattr($t, 'equalto', $x) | list; $l | selectattr('a', 'defined') | list; $t.split(); $t.split($t);
        $t.split(none, $i); $t.split($t, maxsplit=$i); $t.rsplit($t, $i); $t.rsplit(); $t.splitlines(); $t.splitlines($i);
        $t.partition($t); $t.rpartition($t); $l | batch(2) | list""",
    "m": "{$t: $x, $t: $x}; {$n: $x, $x: $x}; dict(a=$x); dict($m, b=$x); dict($l); dict($m, **$m); $m.copy(); namespace(a=$x)",
    "x": """$x and $x; $x or $x; not $x; $x if $x; $x if $x else $x; $x == $x; $x != $x; $n == $n; $n < $n <= $n; $t > $t; $l >= $l;
        $l == $l; $m == $m; $x in $l; $x not in $m; $t in $t; $x is $q; $x is not $q; $x is $q; $x is $q; $x is sameas $x;
        $i is divisibleby $i; $x is in $l; $x is lt($x); $x | default($x); $x | d($x, $x); $l | first; $l | last; $l | min;
        $l | max; $l | max(attribute=$t); $l[$i]; $l.0; $x[$x]; $m[$t]; $x[$t]; $m.a; $x.items; $x.pop; $x.upper; $x.real; $x._a;
        $x.count; $x.append; $m.get($x); $m.get($t, $x); $t.startswith($t); $t.endswith(($t, $t)); $t.isspace(); $t.isdigit();
        $t.isalpha(); $t.isalnum(); $t.islower(); $t.isupper(); loop.first; loop.last; loop.previtem; loop.nextitem;
        loop.cycle($x, $x)""",
}
TESTS = """defined undefined none boolean true false integer float number string escaped mapping sequence iterable callable
    even odd lower upper"""
NAMES = ["u", "v", "documents", "ns.a"]
LITERALS = {
    "t": [
        "'a'",
        '"\\n"',
        "'\\x41\\u00e9\\101\\d\\''",
        "'a' 'b'",
        "'}}'",
        "'%}'",
        "'é\\\n'",
        "'a'",
        "','",
        "''",
    ],
    "n": ["1.50", "1e2", "1_0", "0x1f", "2E-7", "00"],
    "i": ["0", "1", "2", "3", "-1", "-2", "true", "5"],
    "x": ["none", "true", "false", "missing", *NAMES],
}
DATA = {"t": ("texts", TEXTS), "n": ("numbers", NUMBERS), "l": ("lists", LISTS), "m": ("maps", MAPS)}
SPACES = ["", "", "", " ", "\n", "\n  ", " \n\n\t", "x", "\r\n", "\x1c\u00a0", "x\n ", "{ ", "\r"]
PRELUDE = "{% set ns = namespace(a=1) %}{% macro f(a, b=2) %}<{{ a }}{{ b }}{{ u }}>{% endmacro %}"


def expression(draw, kind, depth):
    if kind == "q":
        return draw.choice(TESTS.split())
    if kind == "x" or draw.random() < 0.08:
        kind = draw.choice("tnilmxx")
    if depth <= 0 or draw.random() < 0.15:
        if kind in DATA and (kind not in LITERALS or draw.random() < 0.75):
            return f"messages[0].{DATA[kind][0]}[{draw.randrange(len(DATA[kind][1]))}]"
        return draw.choice(LITERALS[kind])
    first, *others = draw.choice(FORMS[kind].split(";")).strip().split("$")
    text = first + "".join(expression(draw, it[0], depth - draw.choice([1, 1, 2])) + it[1:] for it in others)
    return f"({text})" if draw.random() < 0.8 else text


def statements(draw, depth, is_in_loop=False):
    def tag(text, opening="{%", end="%}"):
        signs = [draw.choice(["", "", "", "-", "+" * (end != "}}")]) for _ in range(2)]
        return f"{draw.choice(SPACES)}{opening}{signs[0]} {text} {signs[1]}{end}{draw.choice(SPACES)}"

    def value():
        return draw.choice(NAMES) if draw.random() < 0.6 else expression(draw, "x", draw.choice([0, 0, 1]))

    def block(opening, is_in_loop=False, middle=None):
        parts = [tag(opening), statements(draw, depth - 1, is_in_loop)]
        if middle and draw.random() < 0.4:
            parts += [tag(middle), statements(draw, depth - 1)]
        return "".join([*parts, tag("end" + opening.split()[0])])

    def loop():
        target, items = draw.choice(
            [("u", "[0, 1, 2]"), ("v", "'ab'"), ("u, v", "[[1, 0], 'xy']"), ("v", "[]")]
        )
        condition = draw.choice(["", "", f" if {value()}", " if u != ns.a"])
        return block(f"for {target} in {items}{condition}", True, "else")

    simple = [
        lambda: tag(value(), "{{", "}}"),
        lambda: tag(value(), "{{", "}}"),
        lambda: tag(f"set {draw.choice(NAMES)} = {draw.choice([value(), '0', '2'])}"),
        lambda: tag("a comment", "{#", "#}"),
        lambda: tag("raw") + "{{ u }}" + tag("endraw"),
        lambda: tag("f() if f is defined", "{{", "}}"),
    ]
    in_loops = [
        lambda: tag(draw.choice(["break", "continue"])),
        lambda: tag("loop." + draw.choice(["last", "length", "previtem", "nextitem", "index"]), "{{", "}}"),
    ]
    blocks = [
        loop,
        loop,
        lambda: block(f"if {value()}", is_in_loop, draw.choice(["else", f"elif {value()}"])),
        lambda: block(f"set {draw.choice(NAMES)}{draw.choice(['', ' | trim'])}"),
        lambda: block("filter upper | trim"),
        lambda: block(f"with u = {value()}, v = {value()}", is_in_loop),
        lambda: block(f"macro f(a={value()}, {draw.choice(['b', 'u'])}={value()})"),
        lambda: block("generation"),
    ]
    kinds = simple + in_loops * is_in_loop + blocks * (depth > 0)
    return "".join(draw.choice(kinds)() for _ in range(draw.randint(1, 4)))


def template(seed):
    """Of three seeds, two give an expression and one gives statements."""
    draw = random.Random(seed)
    if seed % 3 == 0:
        return PRELUDE * (draw.random() < 0.9) + statements(draw, draw.choice([1, 2, 3]))
    printed = expression(draw, "x", draw.choice([1, 2, 3]))
    return f"{PRELUDE}{{% for u in [3, 'k'] %}}{{{{ {printed} }}}}|{{{{ [{printed}] }}}}{{% endfor %}}"
