{{- if not .Values.existingSecret }}
{{- $name := include "trimtab.name" . }}
apiVersion: v1
kind: Secret
metadata:
  name: {{ $name }}
  annotations:
    # Like the volumes, it outlives `helm uninstall`.
    helm.sh/resource-policy: keep
data:
{{- with lookup "v1" "Secret" .Release.Namespace $name }}
  {{- toYaml .data | nindent 2 }}
{{- else }}
  {{- $service := printf "%s.%s.svc" $name .Release.Namespace }}
  {{- $names := list "localhost" $name $service (printf "%s.%s" $service .Values.clusterDomain) }}
  {{- range list "server" "etcd" }}
  {{- $names = append $names (printf "*.%s" (include "trimtab.domain" (list $ .))) }}
  {{- end }}
  {{- $authority := genCA "trimtab authority" 3650 }}
  {{- $certificate := genSignedCert $name (list "127.0.0.1") (concat $names .Values.service.extraNames) 3650 $authority }}
  secret: {{ randBytes 32 | sha256sum | b64enc }}
  token: {{ randBytes 32 | sha256sum | b64enc }}
  ca.crt: {{ b64enc $authority.Cert }}
  tls.crt: {{ b64enc $certificate.Cert }}
  tls.key: {{ b64enc $certificate.Key }}
{{- end }}
{{- end }}
