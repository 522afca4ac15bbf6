<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
         xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tuvalu</groupId>
    <artifactId>tuvalu-parent</artifactId>
    <version>0.2.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>tuvalu-node</artifactId>
  <description>Assembly of each role from protocols and adapters.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-ingest</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-trainer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-serving</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-controller</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-monitoring</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-storage</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-transport</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tuvalu</groupId>
      <artifactId>tuvalu-frontend</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
