//! `trimtab user`: who may use the pool, and how much of it.

use std::str::FromStr;

use indicatif::HumanBytes;
use serde_json::json;
use trimtab_launcher::failure::Outcome;
use trimtab_pool::api::{NewLimits, Role, UserStatus};

use super::Pool;
use super::table::columns;
use crate::output::Output;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    pool: Pool,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Add a user, and print their token
    Add {
        /// The user's name
        name: String,
        /// Let them control every job, and manage users and hosts
        #[arg(long)]
        admin: bool,
    },
    /// List the users, with their limits and what they have now
    List,
    /// Set a user's share of the pool, and their caps
    #[command(group = clap::ArgGroup::new("limits").required(true).multiple(true))]
    Set {
        /// The user's name
        name: String,
        /// Their share of the hosts is in proportion to this, which begins at 1
        #[arg(long, value_name = "W", group = "limits")]
        weight: Option<Amount>,
        /// The most hosts that their jobs may have together, or `none`
        #[arg(long, value_name = "N", group = "limits")]
        max_hosts: Option<Cap<usize>>,
        /// The most that their jobs' files may take on stable hosts, with all copies, or `none`
        #[arg(long, value_name = "N", group = "limits")]
        max_disk_gib: Option<Cap<Amount>>,
    },
    /// Revoke a user's token. Their jobs go on, and are theirs again if the name is added again
    Revoke {
        /// The user's name
        name: String,
    },
}

/// A number that is finite and not negative.
#[derive(Clone, Copy)]
struct Amount(f64);

impl FromStr for Amount {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let number = text.parse().ok().filter(|it: &f64| it.is_finite() && *it >= 0.0);
        number.map(Self).ok_or("it must be a number that is not negative")
    }
}

#[derive(Clone, Copy)]
struct Cap<T>(Option<T>);

impl<T: FromStr> FromStr for Cap<T> {
    type Err = T::Err;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        (text != "none").then(|| text.parse()).transpose().map(Self)
    }
}

fn table(users: impl IntoIterator<Item = UserStatus>) -> String {
    let of = |cap: Option<String>| cap.map(|cap| format!(" of {cap}")).unwrap_or_default();
    let row = |user: UserStatus| {
        [
            user.user,
            format!("{:?}", user.role).to_lowercase(),
            user.weight.to_string(),
            format!("{}{}", user.hosts, of(user.max_hosts.map(|it| it.to_string()))),
            format!(
                "{}{}",
                HumanBytes(user.disk_bytes),
                of(user.max_disk_bytes.map(|it| HumanBytes(it).to_string()))
            ),
        ]
    };
    columns(["USER", "ROLE", "WEIGHT", "HOSTS", "DISK"], users.into_iter().map(row))
}

pub async fn run(args: Args, output: Output) -> Outcome {
    let session = args.pool.connect().await?;
    match args.action {
        Action::Add { name, admin } => {
            let role = if admin { Role::Admin } else { Role::Owner };
            let credentials = session.client.add_user(&name, role).await?;
            output.note(format_args!("This is {name}'s TRIMTAB_TOKEN. The pool cannot show it again."));
            output.result(&credentials, &credentials.token)
        }
        Action::List => {
            let users = session.client.users().await?;
            if output.json {
                return users.iter().try_for_each(|user| output.result(user, ""));
            }
            output.text(table(users))
        }
        Action::Set { name, weight, max_hosts, max_disk_gib } => {
            let limits = NewLimits {
                weight: weight.map(|Amount(weight)| weight),
                max_hosts: max_hosts.map(|Cap(hosts)| hosts),
                max_disk_bytes: max_disk_gib
                    .map(|Cap(gib)| gib.map(|Amount(gib)| (gib * f64::from(1 << 30)) as u64)),
            };
            let user = session.client.set_limits(&name, &limits).await?;
            output.result(&user, table([user.clone()]))
        }
        Action::Revoke { name } => {
            session.client.revoke_user(&name).await?;
            output
                .result(&json!({ "user": name, "revoked": true }), format_args!("{name}'s token is revoked"))
        }
    }
}
