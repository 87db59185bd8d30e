//! `trimtab user`: who may use the pool.

use serde_json::json;
use trimtab_launcher::failure::Outcome;
use trimtab_pool::api::Role;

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
    /// List the users
    List,
    /// Revoke a user's token. Their jobs go on, and are theirs again if the name is added again
    Revoke {
        /// The user's name
        name: String,
    },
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
            let rows = users.into_iter().map(|user| [user.user, format!("{:?}", user.role).to_lowercase()]);
            output.text(columns(["USER", "ROLE"], rows))
        }
        Action::Revoke { name } => {
            session.client.revoke_user(&name).await?;
            output
                .result(&json!({ "user": name, "revoked": true }), format_args!("{name}'s token is revoked"))
        }
    }
}
