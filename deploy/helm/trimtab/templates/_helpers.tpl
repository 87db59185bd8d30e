{{/* Helpers that concern one kind of pod take (list $ ROLE), where ROLE is host, spot, server or etcd. */}}

{{/* Short enough that the labels which a StatefulSet derives from it stay within 63 characters. */}}
{{- define "trimtab.name" -}}
{{- .Release.Name | trunc 40 | trimSuffix "-" -}}
{{- end }}

{{- define "trimtab.secretName" -}}
{{- .Values.existingSecret | default (include "trimtab.name" .) -}}
{{- end }}

{{- define "trimtab.selector" -}}
app.kubernetes.io/name: trimtab
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{- define "trimtab.metadata" -}}
name: {{ include "trimtab.name" (first .) }}-{{ last . }}
labels:
  {{- include "trimtab.selector" . | nindent 2 }}
  app.kubernetes.io/managed-by: {{ (first .).Release.Service }}
{{- end }}

{{/* The DNS domain of a role's pods. */}}
{{- define "trimtab.domain" -}}
{{- $ := first . -}}
{{ include "trimtab.name" $ }}-{{ last . }}.{{ $.Release.Namespace }}.svc.{{ $.Values.clusterDomain }}
{{- end }}

{{/* Takes (list $ ROLE REPLICAS FORMAT). Formats each pod's name and domain, and joins them with commas. */}}
{{- define "trimtab.pods" -}}
{{- $root := first . }}
{{- $role := index . 1 }}
{{- $format := last . }}
{{- $pods := list }}
{{- range until (int (index . 2)) }}
{{- $pod := printf "%s-%s-%d" (include "trimtab.name" $root) $role . }}
{{- $pods = append $pods (printf $format $pod (include "trimtab.domain" (list $root $role))) }}
{{- end }}
{{- join "," $pods }}
{{- end }}

{{/* What every StatefulSet has. Takes (list $ ROLE VALUES), and ends inside the pod's spec. */}}
{{- define "trimtab.statefulSet" -}}
{{- $ := first . }}
{{- $role := list $ (index . 1) }}
{{- $values := last . -}}
apiVersion: v1
kind: Service
metadata:
  {{- include "trimtab.metadata" $role | nindent 2 }}
spec:
  clusterIP: None
  # etcd's members must find each other before any is ready.
  publishNotReadyAddresses: true
  selector:
    {{- include "trimtab.selector" $role | nindent 4 }}
{{- if ne (last $role) "spot" }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  {{- include "trimtab.metadata" $role | nindent 2 }}
spec:
  # A step is on two hosts, and etcd needs a majority.
  maxUnavailable: 1
  selector:
    matchLabels:
      {{- include "trimtab.selector" $role | nindent 6 }}
{{- end }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  {{- include "trimtab.metadata" $role | nindent 2 }}
spec:
  serviceName: {{ include "trimtab.name" $ }}-{{ last $role }}
  replicas: {{ $values.replicas }}
  podManagementPolicy: Parallel
  # In a rolling update, the time for a restarted process to rejoin before the next one stops.
  minReadySeconds: 15
  selector:
    matchLabels:
      {{- include "trimtab.selector" $role | nindent 6 }}
  {{- with $values.storage }}
  volumeClaimTemplates:
    - metadata:
        name: state
      spec:
        accessModes: [ReadWriteOnce]
        {{- with $values.storageClassName }}
        storageClassName: {{ . }}
        {{- end }}
        resources:
          requests:
            storage: {{ . }}
  {{- end }}
  template:
    metadata:
      labels:
        {{- include "trimtab.selector" $role | nindent 8 }}
    spec:
      # Every process may be killed at any moment. A host gains by its notice, and a leader needs up to 20 s to have steps saved.
      terminationGracePeriodSeconds: {{ add 5 (eq (last $role) "server" | ternary 20 ($values.noticeSeconds | default 0)) }}
      enableServiceLinks: false
      automountServiceAccountToken: false
      {{- with $.Values.serviceAccountName }}
      serviceAccountName: {{ . }}
      {{- end }}
      imagePullSecrets: {{ toJson $.Values.image.pullSecrets }}
      nodeSelector: {{ toJson $values.nodeSelector }}
      tolerations: {{ toJson $values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      {{- $labels := dict "matchLabels" (include "trimtab.selector" $role | fromYaml) }}
      {{- $term := dict "topologyKey" "kubernetes.io/hostname" "labelSelector" $labels }}
      affinity:
        podAntiAffinity:
          {{- if eq $values.antiAffinity "required" }}
          requiredDuringSchedulingIgnoredDuringExecution:
            - {{ toJson $term }}
          {{- else }}
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: {{ toJson $term }}
          {{- end }}
{{- end }}

{{/* What every container has. It ends inside `env`. */}}
{{- define "trimtab.container" -}}
{{- $repository := required "set image.repository to where you pushed the image of deploy/Dockerfile" .Values.image.repository -}}
image: {{ printf "%s:%s" $repository (.Values.image.tag | default .Chart.AppVersion) | quote }}
imagePullPolicy: {{ .Values.image.pullPolicy }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
  {{- if .sandbox }}
  # The default profiles forbid new namespaces, and the kernel mounts no new /proc beside one that is partly masked.
  seccompProfile: { type: Unconfined }
  appArmorProfile: { type: Unconfined }
  procMount: Unmasked
  {{- end }}
terminationMessagePolicy: FallbackToLogsOnError
env:
  - name: POD_NAME
    valueFrom: { fieldRef: { fieldPath: metadata.name } }
  - name: TRIMTAB_SECRET_FILE
    value: /etc/trimtab/secret
  - name: TRIMTAB_DATA_CACHE
    value: /var/lib/trimtab/data-cache
{{- end }}

{{/* A container's volumeMounts, then its pod's volumes. Takes (list $ SECRET_KEYS READS_DATA). */}}
{{- define "trimtab.volumes" -}}
{{- $ := first . }}
{{- $claim := and (last .) $.Values.data.existingClaim }}
    {{- if and (last .) $.Values.s3.existingSecret }}
    envFrom:
      - secretRef: { name: {{ $.Values.s3.existingSecret }} }
    {{- end }}
    volumeMounts:
      - { name: state, mountPath: /var/lib/trimtab }
      - { name: secrets, mountPath: /etc/trimtab, readOnly: true }
      - { name: tmp, mountPath: /tmp }
      {{- if $claim }}
      - { name: data, mountPath: /data, readOnly: true }
      {{- end }}
volumes:
  - { name: tmp, emptyDir: {} }
  - name: secrets
    secret:
      secretName: {{ include "trimtab.secretName" $ }}
      defaultMode: 288 # 0440
      items:
        {{- range index . 1 }}
        - { key: {{ . }}, path: {{ . }} }
        {{- end }}
  {{- if $claim }}
  - name: data
    persistentVolumeClaim: { claimName: {{ $claim }}, readOnly: true }
  {{- end }}
{{- end }}
