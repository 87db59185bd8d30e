//! A cluster's private certificate authorities. One keeps other users of the machine out of its etcd. By the other, a
//! command knows the cluster's server from whoever else listens on its port, before it sends a token.

use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
};
use trimtab_metastore::EtcdTls;

use super::folder::{Folder, write_private};

/// Where the cluster's etcd certificates are. Members and servers share one identity, as they share an owner.
pub fn files(folder: &Folder) -> EtcdTls {
    EtcdTls {
        authority: folder.control("etcd-ca.pem"),
        certificate: folder.control("etcd.pem"),
        key: folder.control("etcd-key.pem"),
    }
}

/// Where the API's certificates are, unless the cluster is given others.
pub fn api_files(folder: &Folder) -> EtcdTls {
    EtcdTls {
        authority: folder.control("api-ca.pem"),
        certificate: folder.control("api.pem"),
        key: folder.control("api-key.pem"),
    }
}

/// Removing these has every certificate made anew.
pub fn keys(folder: &Folder) -> [PathBuf; 2] {
    [files(folder).key, api_files(folder).key]
}

/// Makes the certificates if any is missing. The authority's key is thrown away, so it signs nothing else.
pub fn ensure(tls: &EtcdTls) -> anyhow::Result<()> {
    if [&tls.authority, &tls.certificate, &tls.key].into_iter().all(|file| Path::exists(file)) {
        return Ok(());
    }
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "trimtab authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

    let mut member = CertificateParams::new(["127.0.0.1".to_owned()])?;
    member.distinguished_name.push(DnType::CommonName, "trimtab");
    member.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;

    // The key is missing until the last write, so that a crash leaves no mixture of old and new files.
    if tls.key.exists() {
        std::fs::remove_file(&tls.key)?;
    }
    write_private(&tls.certificate, member.signed_by(&key, &authority)?.pem())?;
    write_private(&tls.authority, authority.pem())?;
    Ok(write_private(&tls.key, key.serialize_pem())?)
}
