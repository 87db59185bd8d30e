//! A private certificate authority for a cluster's own etcd, so that other users of the machine cannot reach
//! it.

use std::path::{Path, PathBuf};

use rcgen::{
    BasicConstraints, CertificateParams, CertifiedIssuer, DnType, ExtendedKeyUsagePurpose, IsCa, KeyPair,
};
use trimtab_coordinator::metastore::EtcdTls;

use super::folder::{Folder, write_private};

/// Where the cluster's etcd certificates are. Members and servers share one identity, as they share an owner.
pub fn files(folder: &Folder) -> EtcdTls {
    EtcdTls {
        authority: folder.control("etcd-ca.pem"),
        certificate: folder.control("etcd.pem"),
        key: folder.control("etcd-key.pem"),
    }
}

/// Removing these has every certificate made anew.
pub fn keys(folder: &Folder) -> [PathBuf; 1] {
    [files(folder).key]
}

/// Makes the certificates if any is missing. The authority's key is thrown away, so it signs nothing else.
pub fn ensure(tls: &EtcdTls) -> anyhow::Result<()> {
    if [&tls.authority, &tls.certificate, &tls.key].into_iter().all(|file| Path::exists(file)) {
        return Ok(());
    }
    let mut authority = CertificateParams::default();
    authority.distinguished_name.push(DnType::CommonName, "trimtab etcd authority");
    authority.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate()?)?;

    let mut member = CertificateParams::new(["127.0.0.1".to_owned()])?;
    member.distinguished_name.push(DnType::CommonName, "trimtab");
    member.extended_key_usages =
        vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
    let key = KeyPair::generate()?;

    write_private(&tls.key, key.serialize_pem())?;
    write_private(&tls.certificate, member.signed_by(&key, &authority)?.pem())?;
    Ok(write_private(&tls.authority, authority.pem())?)
}
