//! Python's values: their truth, items, order and text.

use std::cell::RefCell;
use std::cmp::Ordering;
use std::hash::{DefaultHasher, Hash};
use std::rc::{Rc, Weak};

use super::parser::Macro;
use super::render::{Loop, Scope};
use super::{Error, Result, text};

/// Up to this, every integer is a float.
const EXACT_INTEGER_MAX: u128 = 1 << 53;
/// Of values within values. Printing, comparing and dropping them take a thread's stack.
pub(super) const DEPTH_MAX: usize = 256;
/// Of a value in which each shared part is counted as often as it occurs.
const BYTES_MAX: usize = 1 << 28;

pub(super) type Pairs<'t> = Vec<(Value<'t>, Value<'t>)>;

/// It may refer to parts of a template that lives for `'t`.
#[derive(Clone)]
pub enum Value<'t> {
    Undefined,
    None,
    Boolean(bool),
    Integer(i128),
    /// The digits of a larger integer, which can only be printed.
    Digits(Rc<str>),
    /// It is finite.
    Float(f64),
    Text(Rc<str>),
    /// The result of `safe` or `escape`. Text that `+` joins to it is escaped.
    Markup(Rc<str>),
    List(Rc<[Self]>),
    Tuple(Rc<[Self]>),
    /// In the order in which its keys came.
    Map(Rc<Pairs<'t>>),
    /// Its items, and its text.
    Range(Rc<[Self]>, Rc<str>),
    /// A map's `keys`, `values` or `items`.
    View(&'static str, Rc<[Self]>),
    /// The result of a filter such as `map`, until it is read. Python would go on from where it last stopped.
    Generator(Rc<RefCell<Option<Rc<[Self]>>>>),
    Namespace(Rc<RefCell<Pairs<'t>>>),
    Loop(Rc<Loop<'t>>),
    Macro(&'t Macro, Weak<Scope<'t>>),
    Function(&'static str),
    Method(Rc<Self>, &'static str),
}

impl From<&str> for Value<'_> {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

impl From<String> for Value<'_> {
    fn from(text: String) -> Self {
        Self::Text(text.into())
    }
}

impl From<bool> for Value<'_> {
    fn from(boolean: bool) -> Self {
        Self::Boolean(boolean)
    }
}

impl From<usize> for Value<'_> {
    fn from(count: usize) -> Self {
        Self::Integer(count as i128)
    }
}

impl<'t> Value<'t> {
    /// A map in which a key that comes twice has its first place and its last value.
    pub fn map(pairs: impl IntoIterator<Item = (Self, Self)>) -> Result<Self> {
        let mut map = Vec::new();
        pairs.into_iter().try_for_each(|(key, value)| insert(&mut map, key, value))?;
        Ok(Self::Map(map.into()))
    }

    pub(super) fn float(float: f64) -> Result<Self> {
        float
            .is_finite()
            .then_some(Self::Float(float))
            .ok_or_else(|| Error::unsupported("a number that is not finite"))
    }

    pub(super) fn generator(items: Vec<Self>) -> Self {
        Self::Generator(Rc::new(RefCell::new(Some(items.into()))))
    }

    /// What a map has under a text.
    pub fn field(&self, name: &str) -> Option<&Self> {
        let Self::Map(pairs) = self else { return None };
        pairs.iter().find(|(key, _)| key.as_text() == Some(name)).map(|(_, value)| value)
    }

    /// A map with `value` under a text. Anything else stays as it is.
    pub fn with(&self, name: &str, value: Self) -> Self {
        let Self::Map(pairs) = self else { return self.clone() };
        let mut pairs = pairs.to_vec();
        match pairs.iter_mut().find(|(key, _)| key.as_text() == Some(name)) {
            Some((_, old)) => *old = value,
            None => pairs.push((name.into(), value)),
        }
        Self::Map(pairs.into())
    }

    /// A map without these keys. Anything else stays as it is.
    pub fn without(&self, names: &[&str]) -> Self {
        let Self::Map(pairs) = self else { return self.clone() };
        let kept = pairs.iter().filter(|(key, _)| key.as_text().is_none_or(|it| !names.contains(&it)));
        Self::Map(Vec::from_iter(kept.cloned()).into())
    }

    pub(super) fn kind(&self) -> &'static str {
        match self {
            Self::Undefined => "an undefined value",
            Self::None => "none",
            Self::Boolean(_) => "a boolean",
            Self::Integer(_) => "an integer",
            Self::Digits(_) => "a huge integer",
            Self::Float(_) => "a float",
            Self::Text(_) => "a text",
            Self::Markup(_) => "a text that is marked safe",
            Self::List(_) => "a list",
            Self::Tuple(_) => "a tuple",
            Self::Map(_) => "a map",
            Self::Range(..) => "a range",
            Self::View(..) => "a view of a map",
            Self::Generator(_) => "a generator",
            Self::Namespace(_) => "a namespace",
            Self::Loop(_) => "a loop",
            Self::Macro(..) => "a macro",
            Self::Function(_) => "a function",
            Self::Method(..) => "a method",
        }
    }

    /// `action` reads like "printing".
    pub(super) fn refusal(&self, action: &str) -> Error {
        Error::unsupported(format!("{action} {}", self.kind()))
    }

    pub fn as_text(&self) -> Option<&str> {
        if let Self::Text(text) | Self::Markup(text) = self { Some(text) } else { None }
    }

    pub(super) fn as_integer(&self) -> Option<i128> {
        match *self {
            Self::Boolean(boolean) => Some(boolean.into()),
            Self::Integer(integer) => Some(integer),
            _ => None,
        }
    }

    pub(super) fn text(&self) -> Result<&str> {
        self.as_text().ok_or_else(|| self.refusal("in the place of a text,"))
    }

    pub(super) fn integer(&self) -> Result<i128> {
        self.as_integer().ok_or_else(|| self.refusal("in the place of an integer,"))
    }

    pub(super) fn exact_float(&self) -> Result<f64> {
        match (self, self.as_integer()) {
            (Self::Float(float), _) => Ok(*float),
            (_, Some(integer)) if integer.unsigned_abs() <= EXACT_INTEGER_MAX => Ok(integer as f64),
            _ => Err(self.refusal("in the place of a float,")),
        }
    }

    pub(super) fn is_number(&self) -> bool {
        matches!(self, Self::Boolean(_) | Self::Integer(_) | Self::Digits(_) | Self::Float(_))
    }

    /// Whether it is of a kind whose equality is not worked out here.
    fn is_opaque(&self) -> bool {
        use Value::*;
        matches!(
            self,
            Range(..)
                | View(..)
                | Generator(_)
                | Namespace(_)
                | Loop(_)
                | Macro(..)
                | Function(_)
                | Method(..)
        )
    }

    pub(super) fn is_hashable(&self) -> bool {
        match self {
            Self::Tuple(items) => items.iter().all(Self::is_hashable),
            other => !other.is_opaque() && !matches!(other, Self::List(_) | Self::Map(_)),
        }
    }

    /// Values that are equal add the same.
    pub(super) fn add_to(&self, hasher: &mut DefaultHasher) {
        let float = match self {
            Self::Tuple(items) => return items.iter().for_each(|it| it.add_to(hasher)),
            Self::Float(float) => *float,
            Self::Digits(digits) => digits.parse().unwrap_or_default(),
            _ => self.as_integer().unwrap_or_default() as f64,
        };
        (self.as_text(), (float + 0.0).to_bits()).hash(hasher);
    }

    /// Every value that a template makes passes this, so whatever walks through one has a bound on its time and stack.
    pub(super) fn bounded(self) -> Result<Self> {
        self.bytes_left(BYTES_MAX, DEPTH_MAX)
            .ok_or_else(|| Error::unsupported("so large or so deep a value"))?;
        Ok(self)
    }

    fn bytes_left(&self, bytes: usize, depth: usize) -> Option<usize> {
        use Value::*;
        let (bytes, depth) = (bytes.checked_sub(size_of::<Self>())?, depth.checked_sub(1)?);
        let after = |bytes, item: &Self| item.bytes_left(bytes, depth);
        match self {
            Text(text) | Markup(text) | Digits(text) => bytes.checked_sub(text.len()),
            List(items) | Tuple(items) | View(_, items) => items.iter().try_fold(bytes, after),
            Map(pairs) => pairs.iter().flat_map(|(key, value)| [key, value]).try_fold(bytes, after),
            Generator(items) => items.borrow().iter().flat_map(|it| it.iter()).try_fold(bytes, after),
            Loop(state) => state.items.iter().try_fold(bytes, after),
            Method(value, _) => after(bytes, value),
            // Nothing walks into a namespace.
            _ => Some(bytes),
        }
    }

    /// `text`, which is marked safe if this value is.
    pub(super) fn marking(&self, text: &str) -> Self {
        if matches!(self, Self::Markup(_)) { Self::Markup(text.into()) } else { text.into() }
    }

    pub(super) fn is_true(&self) -> Result<bool> {
        use Value::*;
        Ok(match self {
            Undefined | None => false,
            Boolean(boolean) => *boolean,
            Integer(integer) => *integer != 0,
            Float(float) => *float != 0.0,
            Text(text) | Markup(text) => !text.is_empty(),
            List(_) | Tuple(_) | Map(_) | Range(..) | View(..) | Loop(_) => self.length()? > 0,
            Digits(_) | Generator(_) | Namespace(_) | Macro(..) | Function(_) | Method(..) => true,
        })
    }

    pub(super) fn length(&self) -> Result<usize> {
        use Value::*;
        match self {
            Undefined => Ok(0),
            Text(text) | Markup(text) => Ok(text::boundaries(text).len() - 1),
            List(items) | Tuple(items) | Range(items, _) | View(_, items) => Ok(items.len()),
            Map(pairs) => Ok(pairs.len()),
            Loop(state) => state.length(),
            _ => Err(self.refusal("the length of")),
        }
    }

    /// What a loop over it gives.
    pub(super) fn items(&self) -> Result<Rc<[Self]>> {
        use Value::*;
        match self {
            Undefined => Ok([].into()),
            Text(text) | Markup(text) => Ok(text.chars().map(|it| it.to_string().into()).collect()),
            List(items) | Tuple(items) | Range(items, _) | View(_, items) => Ok(items.clone()),
            Map(pairs) => Ok(pairs.iter().map(|(key, _)| key.clone()).collect()),
            Generator(items) => items.take().ok_or_else(|| self.refusal("without `list`, a second use of")),
            _ => Err(self.refusal("iterating over")),
        }
    }

    pub(super) fn equals(&self, other: &Self) -> Result<bool> {
        use Value::*;
        Ok(match (self, other) {
            (Undefined, Undefined) | (None, None) => true,
            (Text(left) | Markup(left), Text(right) | Markup(right)) => left == right,
            (List(left), List(right)) | (Tuple(left), Tuple(right)) => {
                left.len() == right.len() && first_difference(left, right)?.is_none()
            }
            (Map(left), Map(right)) => {
                let mut is_equal = left.len() == right.len();
                for (key, value) in left.iter() {
                    is_equal = is_equal && find(right, key)?.map_or(Ok(false), |it| it.equals(value))?;
                }
                is_equal
            }
            _ if self.is_number() && other.is_number() => self.order(other)?.is_eq(),
            _ if self.is_opaque() && other.is_opaque() => return Err(self.refusal("comparing")),
            _ => false,
        })
    }

    pub(super) fn order(&self, other: &Self) -> Result<Ordering> {
        use Value::*;
        match (self, other, self.as_integer().zip(other.as_integer())) {
            (.., Some((left, right))) => Ok(left.cmp(&right)),
            (Text(left) | Markup(left), Text(right) | Markup(right), _) => Ok(left.cmp(right)),
            (List(left), List(right), _) | (Tuple(left), Tuple(right), _) => {
                match first_difference(left, right)? {
                    Some(at) => left[at].order(&right[at]),
                    Option::None => Ok(left.len().cmp(&right.len())),
                }
            }
            // Adding zero takes the sign from a zero.
            _ if self.is_number() && other.is_number() => {
                Ok((self.exact_float()? + 0.0).total_cmp(&(other.exact_float()? + 0.0)))
            }
            _ => Err(other.refusal(&format!("comparing {} with", self.kind()))),
        }
    }

    /// Python's `str`.
    pub(super) fn printed(&self) -> Result<Rc<str>> {
        match self {
            Self::Undefined => Ok("".into()),
            Self::Text(text) | Self::Markup(text) => Ok(text.clone()),
            _ => self.repr().map(Rc::from),
        }
    }

    pub(super) fn repr(&self) -> Result<String> {
        use Value::*;
        let listed =
            |items: &[Self]| Ok(items.iter().map(Self::repr).collect::<Result<Vec<_>>>()?.join(", "));
        Ok(match self {
            Undefined => "Undefined".into(),
            None => "None".into(),
            Boolean(boolean) => if *boolean { "True" } else { "False" }.into(),
            Integer(integer) => integer.to_string(),
            Digits(text) | Range(_, text) => text.to_string(),
            Float(float) => text::float_repr(*float),
            Text(text) => text::repr(text)?,
            Markup(text) => format!("Markup({})", text::repr(text)?),
            List(items) => format!("[{}]", listed(items)?),
            Tuple(items) => format!("({}{})", listed(items)?, if items.len() == 1 { "," } else { "" }),
            View(name, items) => format!("dict_{name}([{}])", listed(items)?),
            Map(pairs) => {
                let pairs =
                    pairs.iter().map(|(key, value)| Ok(format!("{}: {}", key.repr()?, value.repr()?)));
                format!("{{{}}}", pairs.collect::<Result<Vec<_>>>()?.join(", "))
            }
            _ => return Err(self.refusal("printing")),
        })
    }
}

fn first_difference<'t>(left: &[Value<'t>], right: &[Value<'t>]) -> Result<Option<usize>> {
    position(left.iter().zip(right), |(left, right)| Ok(!left.equals(right)?))
}

pub(super) fn position<T>(
    items: impl IntoIterator<Item = T>,
    holds: impl Fn(T) -> Result<bool>,
) -> Result<Option<usize>> {
    items
        .into_iter()
        .enumerate()
        .find_map(|(at, item)| holds(item).map(|it| it.then_some(at)).transpose())
        .transpose()
}

fn place_of<'t>(pairs: &Pairs<'t>, key: &Value<'t>) -> Result<Option<usize>> {
    if key.is_hashable() { position(pairs, |(it, _)| it.equals(key)) } else { Err(key.refusal("as a key,")) }
}

pub(super) fn find<'a, 't>(pairs: &'a Pairs<'t>, key: &Value<'t>) -> Result<Option<&'a Value<'t>>> {
    Ok(place_of(pairs, key)?.map(|at| &pairs[at].1))
}

pub(super) fn insert<'t>(pairs: &mut Pairs<'t>, key: Value<'t>, value: Value<'t>) -> Result<()> {
    match place_of(pairs, &key)? {
        Some(at) => pairs[at].1 = value,
        None => pairs.push((key, value)),
    }
    Ok(())
}

/// Python's `sorted`, given each item after its key. The standard library's sort takes no order that can fail.
pub(super) fn sorted<'t, T>(mut keyed: Vec<(Value<'t>, T)>, is_reversed: bool) -> Result<Vec<T>> {
    let mut sorted: Vec<(Value, T)> = Vec::new();
    for (key, item) in keyed.drain(..) {
        let mut failure = Ok(());
        let stays_before = |it: Ordering| if is_reversed { it.is_ge() } else { it.is_le() };
        let at = sorted.partition_point(|(it, _)| {
            it.order(&key).map_err(|it| failure = Err(it)).is_ok_and(stays_before)
        });
        failure?;
        sorted.insert(at, (key, item));
    }
    Ok(sorted.into_iter().map(|(_, item)| item).collect())
}

/// The arguments of a call.
#[derive(Clone, Default)]
pub(super) struct Given<'t> {
    pub positional: Vec<Value<'t>>,
    pub named: Vec<(String, Value<'t>)>,
}

impl<'t> Given<'t> {
    pub fn add_named(&mut self, name: &str, value: Value<'t>) -> Result<()> {
        // Jinja takes these two for its own.
        if matches!(name, "_loop_vars" | "_block_vars") || self.named.iter().any(|(it, _)| it == name) {
            return Err(Error::new(format!("the argument `{name}` is given twice")));
        }
        self.named.push((name.into(), value));
        Ok(())
    }

    /// The argument for each of these parameters. One whose name is empty can only be given by position.
    pub fn bind_all(self, parameters: &[&str]) -> Result<Vec<Option<Value<'t>>>> {
        if self.positional.len() > parameters.len() {
            return Err(Error::unsupported(format!("a call with {} arguments", self.positional.len())));
        }
        let mut bound = Vec::from_iter(self.positional.into_iter().map(Some));
        bound.resize(parameters.len(), None);
        for (name, value) in self.named {
            let at = parameters.iter().position(|it| *it == name).filter(|&at| bound[at].is_none());
            bound[at.ok_or_else(|| Error::unsupported(format!("the argument `{name}`")))?] = Some(value);
        }
        Ok(bound)
    }

    pub fn bind<const N: usize>(self, parameters: [&str; N]) -> Result<[Option<Value<'t>>; N]> {
        let mut bound = self.bind_all(&parameters)?;
        Ok(std::array::from_fn(|at| bound[at].take()))
    }

    pub fn only(self) -> Result<Value<'t>> {
        let [only] = self.bind([""])?;
        required(only)
    }
}

pub(super) fn required(argument: Option<Value>) -> Result<Value> {
    argument.ok_or_else(|| Error::new("an argument is missing"))
}

/// An argument whose default is none.
pub(super) fn optional(argument: Option<Value>) -> Option<Value> {
    argument.filter(|it| !matches!(it, Value::None))
}

/// An argument whose default is false.
pub(super) fn flag(argument: Option<Value>) -> Result<bool> {
    argument.map_or(Ok(false), |it| it.is_true())
}

pub(super) fn integer_or(argument: Option<Value>, default: i128) -> Result<i128> {
    argument.map_or(Ok(default), |it| it.integer())
}
